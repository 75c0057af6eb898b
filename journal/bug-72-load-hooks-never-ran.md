# Bug 72: `load_state_dict` hooks never ran

**Found by** the model-run `reports` check.

**Symptom.** Kinetic reported a loss of 0.140 for a checkpoint that had 2.224 in plain PyTorch.

**Cause.** Tensors were loaded with `copy_`.

**Fix.** Initial weights and evaluation go through `load_state_dict`. A worker also calls it on its stage if the first
weights that it gets have other buffers or frozen parameters than its factory's.

**Test.** `tests/unit/test_pytorch_derived_state.py`.

**Cost.** None.
