# Bug 94: A stored weight penalty crashed

**Found by** the model-run `recipes` check.

**Symptom.** Stage 0 raised `AttributeError` when its head called the loss.

**Cause.** A stored tensor was detected only if its graph reached the last stage's input.

**Fix.** It is also detected by any graph node that predates the loss's call, and by a loss that refers to a layer of
the last stage.

**Test.** `tests/unit/test_pytorch_derived_state.py`.

**Cost.** One pass through the whole model when a worker of such a job starts.
