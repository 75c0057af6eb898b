# Clipping by the whole model's norm

**Problem.** Recipes call `clip_grad_norm_(model.parameters(), 1.0)`. `clip_norm` limits each stage, so the whole norm reaches the square root of the stage count, and the stages lose their proportions.
The exact factor needs every stage's sum before any stage steps, which is a barrier.

Each option was applied to the recorded norms of 128 steps of a plain Conformer, as 4 stages, with a limit of 1. The error is the root mean square of the logarithm of a stage's factor over the exact one.

| Option | Error at a delay of 1; 4 steps | Largest whole norm |
|---|---|---|
| Each stage at the limit (`clip_norm`) | 0.36; 0.34 | 2.00 |
| Equal shares of the limit | 0.44; 0.44 | 1.00 |
| The own present norm, with the others' earlier norms | 0.40; 0.52 | 1.60 |
| The limit times the stage's share of the earlier step's norm | 0.35; 0.44 | 1.00 |
| The same, from moving averages with a rate of 0.1 | 0.35; 0.36 | 1.00 |
| **The same, with the rate of 0.02 of the other averages** | **0.33; 0.33** | **1.00** |

We expected the third to be best. It misses the other stages' part of a spike, and then clips a later step for it. No option comes near the exact factor, because the stages' shares vary from step to step.
The chosen one keeps the bound and the usual proportions.

**Transport.** A stage's average norm is part of its weight version. Each forward pass adds its square to the payload, the true gradient returns the total, and the share reaches the leader in the gradient sum.
So it is a function of the tagged versions, and a replay under `backprop` repeats it. The store would have needed no new fields, but its polls depend on timing.

`clip_norm` keeps its meaning, because changing it would lower the rate of a resumed job with SGD. The built-in model has no recipe to match, and its compiled messages lack the field.

**Wrong guess:** that the shares of the first steps do not matter. They [decide the loss of a short job](plain-recipes.md#the-cause-of-the-gap).
