# Bug 414: a replica kept one gradient sum for each batch of a step

- **Found by** an independent, model-run check of the core.
- **Symptom.** A stage of 17 MB with 2 replicas and 128 microbatches a step peaked at 1,300 MiB behind a slower stage. The docs give 646,
  and it now takes 540.
- **Cause.** An idle replica sent its incomplete share after each batch, and keeps each sum until the step is made.
- **Fix.** With three sums pending, it waits twice the second longest gap between its batches, up to 16 failure timeouts.
- **Failed attempt.** A wait that grew fourfold with each sum, whatever the gap, cost up to 65% of the simulator's steps under a restart.
- **Test.** `test_replica_behind_a_slow_stage_holds_few_sums_of_a_large_step`.
- **Cost.** In 30 simulated seconds with one restart and a buffer of 1 to 8 batches, up to 14% of the steps under `delayed`, and 0 to 6% otherwise.
- **Still open.** Batches that are over 24 s apart leave one sum each. `test_replica_holds_few_sums_of_batches_that_are_far_apart` is an
  expected failure.
