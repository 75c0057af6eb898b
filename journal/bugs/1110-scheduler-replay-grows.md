# 1110: a new leader's first step takes longer the later it comes (fixed for schedulers without outside state)

**Found by** the search for other causes like that of [856](856-ledger-growth.md).

**Symptom.** At step 490,000, ten times the main job's length, `advance_schedulers` takes 1.3 to 2.4 s of processor time with `CosineAnnealingLR`, `LambdaLR` and `OneCycleLR`.
Each new leader of a PyTorch job with a scheduler spends that before its first step. It was timed alone, and not on running workers. The built-in schedule has no such cost.

**Cause.** A scheduler has no saved state, so that a resume can change its settings. It is stepped from 0.

**Rejected.** Setting `last_epoch` is exact only for a scheduler without memory. Most compute a rate from the previous one, and the function of a `LambdaLR` may count its calls.

**Fix** (`optimizers/schedule_snapshots.py`). Every 1,000 steps the leader records the schedulers' attributes and rates, with a digest of their initial attributes, their code and the values that it refers to.
A leader with the same digest replays from there, and any other from step 0. A first version recorded the step that it had just reached. A leader that started exactly there made no step, and so did not set `OneCycleLR`'s momentum.

**Result.** At step 490,500 of `CosineAnnealingLR`, 0.004 s instead of 2.9 s. With a worker killed near step 4,700, the new leader started at step 4,001 instead of 0, and the last rate was the same in all digits.

**Cost.** 252 bytes and 0.04 ms for each saved state of that job. A state without the snapshot opens as before.

**Test.** `tests/unit/test_schedule_snapshots.py`.

**Open.** A function that keeps state, or refers to an array or an object that cannot be described, has no snapshot (`test_cost_of_a_new_leader_is_independent_of_the_step`, xfail). A wrong rate would be worse than the delay.
