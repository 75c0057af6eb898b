# 855: an unreadable copy killed every start

**Found by** the model-run `review` check.

**Symptom.** One of three copies had an unreadable sector, and `kinetic train` died of SIGBUS at each start.

**Cause.** A survey and the launcher's copies read version files through a mapping, for which Linux reports a failed read with a signal.

**Fix.** Both read chunks, so the copy counts as damaged and is replaced. One pass now computes the SHA-256 and the CRC-32.

**Test.** `test_recovery_replaces_a_copy_with_an_unreadable_sector` in `tests/unit/test_missed_versions.py`.

**Cost.** A file from before format version 5 is read into memory whole, to check its structure.

**Not changed.** Shards and spilled buffers are mapped too. A failed read of a spilled buffer restarts only that worker.
