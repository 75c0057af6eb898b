# 760: `global_clip_norm` misclipped the first steps

**Found by** a comparison of distilgpt2 with a plain loop ([the cause](../plain-recipes.md#the-cause-of-the-gap)).

**Cause.** The limit is divided by the stages' earlier norms. A stage without a gradient yet had none, so the first shares were equal, and with late gradients too large.

**Fix.** With that setting, the dry run measures each stage's norm on the first microbatch, and the job record keeps it. A stage reports that norm until its first gradient.

**Test.** The former expected failure is in `tests/unit/test_global_clipping.py`, with a tolerance of 1% instead of 20%, beside one for late gradients.

**Cost.** One more forward and backward pass before such a job. The run with distilgpt2 was not repeated.
