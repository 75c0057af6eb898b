# Bug 77: A rare mask got the wrong denominator

**Found by** the model-run `known` check.

**Symptom.** A mean over the clips that are not silent was weighted by all clips.

**Cause.** Joining a batch to the reference rows adds padding. A loss that reads it failed the measurement, which then
fell back to the expected count.

**Fix.** The measurement is repeated with both parts padded alike.

**Test.** `tests/unit/test_pytorch_unseen_batches.py`.

**Cost.** Up to two more calls of such a loss for each microbatch.
