# Bug 432: a replayed hook always read step 0 from its optimizer

- **Found by** an independent, model-run check of the fixes of rate hooks.
- **Symptom.** After a resume at half the rate, a hook that reads `group["step"]` gave 0.00002 instead of 0.0008. It was never released.
- **Cause.** A replay resets the groups and never calls `step`, which counts there in FusedAdam, Adan and Prodigy.
- **Fix.** The replay advances each entry or attribute that the optimizer's code names, that equals the saved step count, and that no
  hook changes.
- **Test.** `test_a_replay_advances_the_step_counters_of_the_optimizer`.
- **Cost.** None.
- **Open,** with an `xfail` row: other values that `step` changes. They can depend on the gradients of earlier steps, which are gone.
  Failing the replay at a read of one would not give the right rate either, and would restart the schedule of a hook that only logs it.
