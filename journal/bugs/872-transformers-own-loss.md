# 872: the user's loss crashed a model of Transformers

**Found by** the model-run `connectors` check.

**Symptom.** "expected target dtype to be Long or Byte, but got Int".

**Cause.** The check of the split passed int32 labels, and the model always computed its own loss too.

**Fix.** The check converts a batch as a pass does. Under another loss only a decoder or a subclass gets the labels. A model for CTC also returns the lengths of its logits.

**Test.** `test_own_loss_of_rows`, `test_built_in_ctc_loss_gets_the_lengths_of_the_logits`, `test_loss_of_rows_on_unshifted_tokens_is_refused` in `tests/unit/test_huggingface_recipes.py`.

**Cost.** None.
