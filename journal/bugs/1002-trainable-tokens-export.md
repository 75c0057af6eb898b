# 1002: a LoRA export with trainable tokens loaded with a random embedding

- **Found by** a model-run test of the fixes.
- **Symptom.** The loaded model had a loss of 4.12 for a reported 0.22.
- **Cause.** The fix of bug 835 knew two of PEFT's wrappers, and nothing checked the resulting names.
- **Fix.** The third wrapper is known, and an export whose base file would lack a tensor of the model's class has no `config.json`, with a
  warning.
- **Test.** `test_export_of_an_adapter_has_the_trained_outputs` and `test_export_that_would_lack_base_weights_has_no_configuration` in
  `tests/unit/test_huggingface_recipes.py`.
- **Cost.** One build of the base model without weights at the start.
