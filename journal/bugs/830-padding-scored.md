# 830: padding of the labels was scored

**Found by** the model-run `reports` check.

**Symptom.** Without a collator, Whisper reported a held-out loss of 1.33 for a true 1.79.

**Cause.** Kinetic padded labels with 0, and a loss of the batch gets them as collated. Padded inputs had no mask either.

**Fix.** `_pad_field` records what it adds in `Batch.padding_masks`, and `Batch.fill_padding` alone writes -100 there. A model of Transformers also gets an `attention_mask` from the lengths. See [the decision](../label-padding.md).

**Test.** `test_padding_of_the_default_collator_never_counts`, `test_own_stages_get_the_padding_that_their_loss_ignores` in `tests/unit/test_huggingface_recipes.py`.

**Cost.** Two more forward passes in the dry run, for own stages whose loss gets padded labels from no collator. A resumed job continues with the corrected loss, so its earlier scores are not comparable.
