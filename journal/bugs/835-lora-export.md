# 835: a LoRA export loaded with random weights

**Found by** the model-run `connectors` check.

**Symptom.** `from_pretrained` dropped the adapter and the layers that it wraps.

**Cause.** `model.safetensors` has the wrapped layers' names, and no adapter file was written.

**Fix.** A checkpoint also has `adapter_config.json`, `adapter_model.safetensors`, and `base_model.safetensors`, which `config.json` names. The job record holds their keys, so the exporter needs no PyTorch. With adapters that cannot be exported, there is no `config.json`, so `from_pretrained` fails instead of loading another model.

**Test.** `test_export_of_an_adapter_has_the_trained_outputs` in `tests/unit/test_huggingface_recipes.py`.

**Cost.** Such a checkpoint holds the weights twice, because a restore reads `model.safetensors`.

**Failed attempts and wrong guesses.** Only the adapter, as `save_pretrained` writes it, loses every base layer that the factory has initialized or unfrozen, such as a new CTC layer. With the key names of PEFT, Transformers left DoRA's magnitudes uninitialized. wav2vec2 overrides `load_adapter`, so its `from_pretrained` raises on a directory with a PEFT adapter.
