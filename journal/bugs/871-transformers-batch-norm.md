# 871: BatchNorm raised a `KeyError`

**Found by** the model-run `connectors` check.

**Symptom.** HuBERT with `conv_pos_batch_norm` and every Conformer crashed at the start.

**Cause.** A stage's copy of another stage's BatchNorm tracked statistics that it did not have. The first stage also lacked its layer's counter, which a trace in evaluation mode does not use.

**Fix.** Copies track no statistics, and the counter goes with the running mean.

**Test.** `test_ctc_without_attention_mask` in `tests/unit/test_huggingface_recipes.py`. It compares the buffers too.

**Cost.** None.
