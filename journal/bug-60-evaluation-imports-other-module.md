# Bug 60: evaluation imported another module of the same name

- **Found by** the model-run `connectors`, `monitor` and `reports` checks (`evaluate_imports_other_module`,
  `api_scores_other_module`, `api_cached_module`).
- **Symptom.** `evaluate`, `train_model` and `evaluate_checkpoint` reported the loss of another model or corpus, with exit 0.
- **Causes.** `evaluate` searched the working directory first. A path that was already in `sys.path` kept its position.
  `sys.modules` kept the previous job's module.
- **Fix.** `runtime/user_modules.py` puts a job's paths first, removes the previous job's, and unloads user modules that
  are shadowed or, at the start of a command, edited. It covers the modules that a factory imports. The allowlist of bug 99
  records each module's file and hash, so that another module is refused after a directory has moved.
- **Test.** `tests/cluster/test_user_modules.py`.
- **Cost.** After a job's directory has moved, `evaluate` may need `--job`. Two threads of one process still cannot run jobs
  with different modules of one name at the same time, since Python has one `sys.modules`.
