# Bug 92: An attention bias with -inf failed as non-finite

**Found by** the model-run `recipes` check.

**Symptom.** The job failed at stage 0 with -inf, and at stage 1 with the lowest float32.

**Cause.** Every differentiable output had to be finite, and bfloat16 rounds the lowest float32 to -inf.

**Fix.** Outputs after the first may hold -inf, finite values stay finite in transit, and the head clamps these inputs.

**Test.** `tests/unit/test_pytorch_backward.py`.

**Cost.** A few element-wise operations on each such output.
