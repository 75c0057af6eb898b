# 967: a causal classifier read a padding token

**Found by** a model-run check of recipes and connectors.

**Symptom.** Without a collator, Llama reported a loss of 0.444 for a true 0.024.

**Cause.** Kinetic padded `input_ids` with 0, and the model finds its last token by `pad_token_id`.

**Fix.** `Batch.fill_padding` writes that id.

**Test.** `test_causal_classifier_gets_its_own_padding_token` in `tests/unit/test_huggingface_recipes.py`.

**Cost.** None.
