# Bug 78: State in a list's length was accepted

**Found by** the model-run `known` check.

**Symptom.** With two replicas, a gain that starts after 1,000 entries of a list was never used.

**Cause.** The search for unsaved state tracked only numbers and arrays.

**Fix.** It also tracks the lengths of collections, and extends those that grow. **State in a clock or a file is still
accepted**; no fix was attempted, because the check cannot advance either without changing things outside the model.

**Test.** `tests/unit/test_pytorch_derived_state.py`; the clock and the file are expected failures.

**Cost.** Such a job is refused at start.
