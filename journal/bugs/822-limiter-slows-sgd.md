# 822: SGD on imbalanced data ended 1.4 to 1.8 times higher

**Found by** the model-run `learning` check (`limiter_slows_sgd`).

**Cause.** The limiter took steps with a rare example for an instability. Whitening attenuated their direction, and the head added about 10%.

**Fix.** `learning/outliers.py` detects gradients whose energy lies in isolated steps. Whitening then pauses, and the limiter needs 2.5 times the growth. The head is as in bug 821.

**Test.** `test_rare_class_is_learned_as_by_unclipped_backpropagation` and the two tests of outliers in `tests/unit/test_learning_recipes.py`.

**Cost.** One more sum of squares for each sum of true gradients. The state has a new array, `optimizer/outliers`, which earlier states may lack.

**Failed attempt.** The detector first read the descended gradient. That passed at a constant delay, but ended at 1.2 to 1.3 on workers: gradients arrive in bursts, the rule spreads a burst
over several steps, and no step is then isolated. It now reads the arriving sums, and the test has random delays. [The decision](../delay-only-additions.md#a-rare-class) has the others.
