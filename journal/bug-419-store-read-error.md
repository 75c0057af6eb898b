# Bug 419: a short read error in the run directory ended `train`

- **Found by** an independent, model-run check of the core.
- **Symptom.** 0.3 s of `ESTALE` stopped the run with exit 1.
- **Cause and fix.** Only workers and `monitor` retried. `train` now does so for 60 s, unless the store's files are gone.
- **Test.** `test_train_outlasts_only_a_transient_read_error`.
- **Cost.** A lasting read error is reported at once, but ends the command 60 s later.
