# Bug 113: Ctrl-C during an evaluation aborted the process

- **Found by** the model-run `monitor` check (`interrupt_during_evaluation_aborts`).
- **Symptom.** `train` ended with SIGABRT instead of exit code 130.
- **Cause.** The interpreter finalized while a daemon thread was inside PyTorch.
- **Fix.** The evaluation thread is no daemon.
- **Test.** `tests/cluster/test_client_faults.py`.
- **Cost.** The process exits only after the current held-out batch. The workers stop before that.
