# 1383: a killed launcher was not listed if the log had no start

- **Found by** a model-run test of the fixes of bug 883, on running workers.
- **Symptom.** After a kill during the first start and a resume, the dashboard listed no "Run dead". A run that goes from `starting` to `stalled`, as one did on a busy host, never logs "Run started" either.
- **Cause.** `find_unlogged_death` required that entry.
- **Fix.** Any log of the run without an end suffices. The rerun lists the death.
- **Test.** `test_death_is_found_in_a_log_without_the_start_of_the_run`.
- **Cost.** None expected, not measured.
