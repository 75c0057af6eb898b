# 834: an export kept the dtype of the base model

**Found by** the model-run `connectors` check.

**Symptom.** `from_pretrained` loaded float32 weights as bfloat16, which rounded the fine-tuning away.

**Cause.** `config.json` was the configuration as loaded. `save_pretrained` updates its `dtype`.

**Fix.** The exported configuration and its parts have the model's dtype.

**Test.** `test_export_of_a_bfloat16_model_has_the_trained_outputs` in `tests/unit/test_huggingface_recipes.py`.

**Cost.** None. A checkpoint of 0.4.0 keeps its `config.json`: load it with `dtype=torch.float32`.
