# 803: the only holders were told to empty their directories

**Found by** the model-run `operator` check.

**Symptom.** etcd was empty, and replacements ran on backups. The original machines returned, and each exited with "start this worker with an empty data directory".
Following that took a stage from step 4,042 to 1,908.

**Cause.** The original compared its copy only with the versions that the store listed for it. A store that is being rebuilt lists none, which passed as "the other has all".

**Fix.** The check starts from the disk's own files (`has_unsuperseded_versions`). That advice needs each stage's newest file to be a version that the other process now has, or
an ancestor of the commit in a store that needs no recovery. It also needs a disk without missed versions, whether or not they are in `missed/` yet. The error about a store that
lacks a recovery no longer suggests emptying a directory either.

**Tests.** `test_original_keeps_its_versions_if_an_old_copy_has_its_identity_during_a_recovery` in `tests/cluster/test_copies.py`, and `tests/unit/test_missed_versions.py`.

**Cost.** A directory with a commit that was in flight is told to stay until the stage has saved again.

**Failed attempt.** Refusing the advice during any recovery failed an existing test, in which the other process had just received the only version.

**Not built.** Copying unlisted files to the replacement: it would still count as restored, so the recovery would need `--accept-loss`. Starting the original needs none.
