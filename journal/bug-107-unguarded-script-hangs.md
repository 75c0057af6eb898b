# Bug 107: a script without a main guard hung

- **Found by** the model-run `monitor` check (`unguarded_script_hangs`).
- **Symptom.** It printed nothing and never exited.
- **Cause.** Importing the factory ran `train_model` again, whose evaluation thread waited for the import lock.
- **Fix.** A call from within the import of one of the job's own modules is refused, with the remedy.
- **Test.** `tests/cluster/test_client_faults.py`.
- **Cost.** None.
