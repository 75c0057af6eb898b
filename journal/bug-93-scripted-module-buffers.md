# Bug 93: A TorchScript stage with a buffer crashed

**Found by** the model-run `recipes` check.

**Symptom.** The worker raised "get_submodule is not supported on ScriptModules".

**Cause.** `FixedState` called `get_submodule`.

**Fix.** It looks the owner up in `named_modules`.

**Test.** `tests/unit/test_pytorch_buffers.py`.

**Cost.** None.
