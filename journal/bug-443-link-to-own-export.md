# Bug 443: a `--from` link that was moved to the run's own export was refused

- **Found by** an independent, model-run check of the fix of bug 391.
- **Symptom and cause.** The job records the link's target, so the new target was another path.
- **Fix.** The run continues, with a warning. Its own `best` is still refused, since the user may expect a rollback.
- **Test.** `test_same_command_resumes_after_an_export_has_replaced_its_start_checkpoint`.
- **Cost.** None.
