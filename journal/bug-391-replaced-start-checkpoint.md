# Bug 391: a worker was refused after an export had replaced its `--from` checkpoint

- **Found by** an independent, model-run check of the operator's tools.
- **Symptom.** With `--from latest`, a restart exited 1 once `latest` held an export of the same job.
- **Cause and fix.** Any other digest was refused. The run's own export at the original path now counts as a deleted checkpoint.
  At another path it is still refused, since the user may expect a rollback.
- **Test.** `test_same_command_resumes_after_an_export_has_replaced_its_start_checkpoint`.
- **Cost.** None.
