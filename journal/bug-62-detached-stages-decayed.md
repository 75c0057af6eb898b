# Bug 62: Stages before a `detach()` were decayed

**Found by** the model-run `recipes` check.

**Symptom.** The first stage of a linear probe's encoder went to zero under Adam with weight decay.

**Cause.** A stage sent zeros for an input without a gradient, and a head trained its stage regardless.

**Fix.** A missing gradient crosses the boundary as missing. A head's gradient is dropped for each output that the
newest true gradient did not reach; until a process has seen one, the dry run's graph decides.

**Test.** `tests/unit/test_pytorch_backward.py`.

**Cost.** A gradient message may hold nil entries. A `detach()` that begins in mid-run stops the head only once its
gradient arrives.
