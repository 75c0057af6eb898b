# Bug 14: the audit passed although acknowledged commits were gone

**Found by.** The model-run check `monitor`.

**Symptom.** With the store of a stopped run restored from a backup, `audit` exited 0.

**Cause.** It ignored every block after the commit that the store names.

**Fix.** A block's parent was acknowledged, so the audit reports a P1 violation for any parent that is not an ancestor
of the store's commit. On one machine it also uses the leaders' copies of their commit records (bug 15).

**Tests.** `test_fencing.py::test_restored_store_fails_the_audit_until_a_resume_brings_it_forward`.

**Rejected and wrong approaches.** Comparing with the commit records that the audit read first would accuse every
running job, so it reads them again after the blocks.

**Cost and limits.** One more read of the commit records. In a cluster, the loss of only a stage's last commit leaves no
evidence in the blocks.
