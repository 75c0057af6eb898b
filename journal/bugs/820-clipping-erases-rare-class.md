# 820: the default clipping erased a rare class

**Found by** the model-run `learning` check (`rare_class_is_clipped_away`).

**Symptom.** With 0.2% positives, the recall was 0 under every rule, and the exit code 0.

**Cause.** `clip_ratio = 4` clipped exactly the steps with a positive. AdamW's normalization weakened them again, since its
divisor included the present step.

**Fix.** `clip_ratio` has no default, so `backprop` makes the optimizer's own steps. The one large gradient that Kinetic causes,
a burst of late gradients, is limited by its row count instead of its norm. The normalization uses earlier steps only.

**Test.** The first two in `tests/unit/test_learning_recipes.py`. `test_an_outlier_step_is_clipped` now sets `clip_ratio`.

**Cost.** A corrupt example now harms a job as it does in PyTorch, unless the job sets a limit.

**Failed attempt.** Removing the clipping alone made SGD without a warm-up diverge. The clipping had hidden bug 770.
[The decision](../delay-only-additions.md) has the numbers.
