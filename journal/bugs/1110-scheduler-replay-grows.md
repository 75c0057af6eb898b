# 1110: a new leader's first step takes longer the later it comes (open)

**Found by** the search for other causes like that of [856](856-ledger-growth.md).

**Symptom.** At step 490,000, ten times the main job's length, `advance_schedulers` takes 1.3 to 2.4 s of processor time with `CosineAnnealingLR`, `LambdaLR` and `OneCycleLR`.
Each new leader of a PyTorch job with a scheduler spends that before its first step. It was timed alone, and not on running workers. The built-in schedule has no such cost.

**Cause.** A scheduler has no saved state, so that a resume can change its settings. It is stepped from 0.

**Not fixed.** Setting `last_epoch` is exact only for a scheduler without memory. Most compute a rate from the previous one, and the function of a `LambdaLR` may count its calls.
A wrong rate would be worse than the delay. A saved state that is used only while the settings are equal would work, and needs a change of the version format.

**Test.** `test_cost_of_a_new_leader_is_independent_of_the_step`, expected to fail.
