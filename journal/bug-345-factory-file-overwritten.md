# Bug 345: evaluations used an overwritten file that the factory loads

- **Found by** an independent, model-run check of the fix of bug 342.
- **Symptom.** After `mean.npy` was overwritten, `train` reported a loss of 3.16 instead of 2.63. It was never released.
- **Cause.** Like 244, 328 and 342, it came from calling the factory for each evaluation. The snapshot holds only text files.
- **Fix.** An evaluation reuses the previous model once one of the last 64 files that the factory has read is changed. Always
  reusing it was rejected, because a cache that no training pass renews would bring back bug 73.
- **Test.** `test_evaluation_ignores_an_overwritten_file_that_the_factory_loads`.
- **Cost.** Up to 64 paths in the job record.
- **Second fix.** A restarted worker and `evaluate` still read the new file, as in 0.3.0. The snapshot now also holds 4 MiB of binary
  files, including those of `load_file` of `safetensors`, but none that the factory itself rewrites. Larger ones have a digest of their
  first 4 MiB, so `evaluate` refuses a changed file of any size that gives another loss than the recorded one.
- **Its tests.** `test_new_process_ignores_an_overwritten_file_that_the_factory_loads` and
  `test_evaluate_refuses_only_a_binary_file_that_changes_the_recorded_loss`.
- **Its cost.** Up to 4 MiB more a process, which each call of the factory compares with the files.
- **Still open,** as `xfail` rows of the first test. A larger file can be gigabytes of weights, so a restarted worker only warns of its
  change. A refusal would fail a sound job whose saved tensors replace those weights. Other native readers raise no audit event, and
  a name such as `safe_open` that a module has imported cannot be replaced.
