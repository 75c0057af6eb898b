# Bug 17: A head's buffers were not saved

**Found by** the model-run `known` check.

**Symptom.** No file of a checkpoint held a custom head's running mean.

**Cause.** `Head` knew only its trainable parameters.

**Fix.** A head's buffers and frozen parameters take the same path as a stage's, under `predictor/`. A state without
them uses the factory's values.

**Test.** `tests/unit/test_pytorch_buffers.py`.

**Cost.** More tensors in `predictor.safetensors`, and a new format of the weights' trailer.
