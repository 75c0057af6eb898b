# 1500: a leader's trial steps corrupted a moving average that a hook keeps in a global

- **Found by** a model-run tester of the fix of bug 345 for hooks, which caused it. No release had it.
- **Symptom.** A hook kept a moving average of the weights in a global dict, and printed the time since a global start time. After 40 steps without a fault, the average differed from 0.4.0's by up to 0.80. The job's own weights were right.
- **Cause.** The start time differs in each process, so every leader made three trial steps on drawn weights, and the average started from those.
- **Fix** (`record_hooks`). Hooks get no record, and so no trial steps in a worker, if two optimizers' hooks share a tensor, an array or a module, or if steps change a number or a container's length that outlives the optimizer.
- **Rejected.** Restoring that state after the trial would race with the worker's passes and its other stages. A forked process would inherit their locks.
- **Test.** `test_new_leader_with_another_start_time_keeps_the_shared_state_of_a_hook` in `tests/unit/test_trial_step_effects.py`. The job above has 0.4.0's average again.
- **Cost.** A restarted worker adopts an edit of such a hook, as in 0.4.0 (bug 345). One more call of `create_optimizer` at start; not measured.
