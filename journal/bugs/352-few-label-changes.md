# 352: a model that never learns exited 0 on long clips or a rare class

**Found by** an independent, model-run check of the fix of bug 48. [The first study](../bugs-learning.md) has the symptom and three failed attempts.

**Cause.** The linear fit needed 256 label changes, however well it predicted them.

**Fix.** From 16 changes, the fit may leave at most `0.8 ** (256 / changes)` of the variance, which keeps its likelihood ratio. The earlier attempts failed slow but healthy jobs,
so with under 256 changes the held-out loss must also have fallen by under 2%. This finds 15 of 20 sets of clips and 19 of 20 with a 5% class, and none of 3,000 with random labels.
A model at a rate of 1e-9, as first reported, also has [unchanged outputs](48-useless-model-exits-0.md), which needs no fit.

**Test.** `test_model_that_never_learns_fails_with_few_label_changes`.

**Cost.** None expected, not measured.
