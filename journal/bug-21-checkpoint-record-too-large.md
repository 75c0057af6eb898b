# Bug 21: a checkpoint's record exceeded etcd's request limit

**Found by.** The model-run review check.

**Symptom.** An export repeated "request is too large" as an outage.

**Cause.** The record held every stage's ledgers (bug 20), and each export added a key.

**Fix.** The ledgers are bounded, the record omits locations, and 32 keys are reused. An oversized request is a
permanent error.

**Test.** `tests/unit/test_store_limits.py`, which includes 1,024 stages.

**Cost.** The audit checks only the last 32 requested checkpoints and the final one.
