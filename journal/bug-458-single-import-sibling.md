# Bug 458: a second import failed on an unrelated sibling module

- **Found by** an independent, model-run check of the fix of bug 447.
- **Symptom and cause.** Every sibling was imported again, and one that registers a PyTorch operator refused the job.
- **Fix.** If that fails, only the database's packages are imported again, provided that the first import's examples confirm the result.
- **Test.** `test_second_import_leaves_out_a_sibling_that_can_be_imported_only_once`.
- **Cost.** More calls of such a factory before a refusal.
