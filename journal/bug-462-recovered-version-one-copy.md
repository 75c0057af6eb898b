# Bug 462: a recovered version with one copy replaces the saved one (open)

- **Found by** an independent, model-run check of the fix of bug 427.
- **Symptom.** A leader died with an unacknowledged file, etcd was restored, and that disk was lost after it had repaired the store.
  The stage waited for good, although a follower had the acknowledged version.
- **Cause.** The restored record does not name the file's parent.
- **Not attempted.** The fix of bug 427 stays: without it, two faults lose an acknowledged commit silently, and this takes three.
- **Test.** `test_restored_record_still_names_the_acknowledged_version`, an expected failure.
