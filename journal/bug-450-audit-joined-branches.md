# Bug 450: the audit joined the step records of both branches of a fork

- **Found by** an independent, model-run check of the fix of bug 293.
- **Symptom.** After a successful recovery, `audit` reported 204 and 1,184 violations beside the fork.
- **Cause.** Both branches use the same commit ids, and the discarded one's blocks stayed in `records/`.
- **Fix.** A disk that archives a branch also moves that stage's blocks after the last common commit to `forks/`.
- **Tests.** `tests/cluster/test_forks.py` now allows no violation of P1 to P4 beside the fork. The case reports only its two forks (4 of 4).
- **Cost.** That disk reads its step records once. Directories that were archived before this fix keep their blocks.
- **Not checked.** By reading, a checkpoint that was taken on the discarded branch stays in the store, and the audit reports it under P5.
