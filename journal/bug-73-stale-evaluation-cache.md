# Bug 73: Evaluation used a layer's cache of the initial weights

**Found by** the model-run `recipes` check.

**Symptom.** Every held-out score of a run used the untrained filter bank.

**Cause.** All evaluations shared one module, which never made a training pass.

**Fix.** Each evaluation builds a new model. Rebuilding only after a detected change was rejected, because a cache may
be anywhere.

**Test.** `tests/unit/test_pytorch_derived_state.py`.

**Cost.** One call of the factory for each evaluation.
