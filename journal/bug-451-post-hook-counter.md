# Bug 451: a replay overwrites a post hook's own counter (open)

- **Found by** an independent, model-run check of the fix of bug 432.
- **Symptom.** After `--from` at half the rate, the job trained at 0.00199 instead of 0.00022.
- **Cause.** The optimizer's code names `"step"`, so the hook's `group["step"]` is taken for the optimizer's.
- **Failed attempt.** Advancing the counters after the first step's post hooks fixed this, but gave a wrong rate to a post hook that
  reads the optimizer's counter. The fix of bug 432 stays, since several common optimizers count in their groups.
- **Test.** `test_a_replay_leaves_a_post_hooks_own_counter_to_it`, an expected failure.
