# Bug 463: a damaged recovered version is trained on (open)

- **Found by** an independent, model-run check of the fix of bug 427.
- **Symptom.** With one bit inverted in a dead leader's unacknowledged file, the stage continued from it after a restore. The audit passed.
- **Cause.** Its checksum is computed from the file. A fix has to store the checksum beside each version file.
- **Not attempted.** The fix of bug 427 stays, as explained in [bug 462](bug-462-recovered-version-one-copy.md).
- **Test.** `test_restored_record_does_not_adopt_a_damaged_version`, an expected failure.
