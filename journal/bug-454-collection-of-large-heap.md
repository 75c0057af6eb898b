# Bug 454: a full garbage collection stopped a stage with a large manifest

- **Found by** an independent, model-run check of the fixes of bugs 415 and 416.
- **Symptom.** With a million rows in memory, an election stopped the stage for 11 to 13 s instead of 1.7.
- **Cause and fix.** Each collection traversed the data set. A worker now calls `gc.freeze()` after its first build.
- **Test.** `test_collections_skip_the_objects_of_the_first_build`.
- **Cost.** One full collection at a worker's start. Reference cycles in its first stage are never freed.
