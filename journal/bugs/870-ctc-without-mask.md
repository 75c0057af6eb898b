# 870: wav2vec2 was refused without `attention_mask`

**Found by** the model-run `connectors` check.

**Symptom.** "attempted to run this operator with Meta tensors" on the standard recipe.

**Cause.** The model derives its CTC lengths from `ones_like(input_values)`, which was a placeholder in the last stage.

**Fix.** A constant that depends only on a placeholder's shape is a real tensor, unless it is a float buffer that the model may fill.

**Test.** `test_ctc_without_attention_mask`, `test_default_configuration_trains` in `tests/unit/test_huggingface_recipes.py`.

**Cost.** None.
