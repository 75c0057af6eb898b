# Bug 112: the printed recovery command was refused

- **Found by** the model-run `operator` check (`recovery_command_refused`).
- **Symptom.** After a failed extension of a run, the command asked for a longer job.
- **Cause.** The healthy checkpoint held the earlier run's settings.
- **Fix.** The command has a `--set` for each setting that differs from the checkpoint's.
- **Test.** `tests/cluster/test_client_faults.py`.
- **Cost.** None.
