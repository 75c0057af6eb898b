# Bug 456: a changed link or directory bypasses the factory's snapshot (open)

- **Found by** an independent, model-run check of the fix of bug 345.
- **Symptom.** A restarted worker's factory read other values after a link was retargeted, or a listed file deleted.
- **Cause.** The snapshot has the contents of paths, but not the results of `resolve` or `glob`.
- **Not attempted.** It would have to replay every query of the file system, including those of imports.
- **Test.** `test_factory_finds_the_same_file_after_its_directory_has_changed`, an expected failure.
