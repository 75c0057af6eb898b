# Bug 458: a second import fails on an unrelated sibling module (open)

- **Found by** an independent, model-run check of the fix of bug 447.
- **Symptom and cause.** Every sibling is imported again, and one that registers a PyTorch operator refuses the job. Release 0.3.0 trained it.
- **Failed attempt.** Importing only the database's packages again trained that job, but caused bug 465 and was undone.
- **Test.** `test_second_import_leaves_out_a_sibling_that_can_be_imported_only_once`, an expected failure.
