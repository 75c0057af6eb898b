# Bug 119: a worker took itself for a copy

Found by the model-run check of the core.

**Symptom.** After `--advertise` changed, every worker exited and asked for an empty data directory.

**Cause.** Its previous address still reached it, and the answer there had only the worker id.

**Fix.** The answer also has the advertised address, and a worker ignores its own.

**Test.** `tests/cluster/test_worker_identity.py`. The case now continues.

**Cost.** One more field in `IdentityRead`, within wire version 4.
