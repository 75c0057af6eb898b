# Bug 407: a worker with a full disk kept each refused version in memory

- **Found by** an independent, model-run check of the core.
- **Symptom.** It grew from 54 to 461 MiB in 60 s, with a buffer of 16 MiB. It now stays at 58.
- **Cause and fix.** A failed write's future, error and frame formed a cycle, and workers collect garbage rarely. Both such cycles
  in `VersionService` are now broken.
- **Test.** `test_refused_versions_are_freed_without_a_garbage_collection`.
- **Cost.** None.
