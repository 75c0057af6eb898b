# Bug 455: a full disk could not delete its obsolete versions

- **Found by** an independent, model-run check of the fix of bug 293, by reading.
- **Symptom and cause.** In a new term, the write of the history file failed before any version was deleted. Only a unit test has shown it.
- **Fix.** After `ENOSPC` or `EDQUOT`, the disk deletes them and then writes the history. The check for a fork still comes first.
- **Test.** `test_full_disk_deletes_an_abandoned_version_to_write_its_history`.
- **Cost.** None.
