# Bug 30: One machine with another processor failed the job

**Found by** the model-run `review` check.

**Symptom.** A replica with AVX2 kernels joined a leader with AVX-512, and the job failed over a table of rotary
frequencies.

**Cause.** Replicas compared a hash of the exact bytes of their buffers and frozen parameters.

**Fix.** They compare four random projections of each float tensor, to 1e-5 of a parameter's norm and 1e-3 of a
buffer's. Integer tensors are still exact. Sending the leader's values instead would have put a frozen encoder into
every weight version.

**Test.** `tests/unit/test_pytorch_buffers.py`.

**Cost.** 40 bytes for each such tensor in each weight version. Differences below the tolerances are accepted.
