# 770: whitening multiplied the learning rate

**Found by** the quality suite's longest job. A model-run bisection found the cause.

**Symptom.** A regression ended at 1.9 times backpropagation's loss after 60,000 steps, without lag.

**Cause.** The transform lengthened each step 2 to 3 times, and by at least 1.3. At that rate a third of the ReLU units became inactive.

**Fix.** A whitened step has the norm of the optimizer's own, for every optimizer. It is up to 1.3 times as long only while the gradient has a
lasting mean along its leading direction. The whitened gradient of an optimizer that is not scale-invariant has the plain one's norm.

**Test.** `test_whitened_steps_at_a_minimum_are_no_longer_than_those_of_the_optimizer` and the long job in `tests/unit/test_learning_recipes.py`.
The test of the transform's formula expected the ratio of 1.3, and now expects 1.

**Cost.** [The decision](../delay-only-additions.md) has the losses of the earlier tasks.

**Wrong guess:** the head caused it. A model of one stage shows it too. **Not chosen:** a factor of `clamp(3000 / step, 1/3, 1)` on AdamW's rate. It covered
no other optimizer, and left the hidden rate in the first 3,000 steps, where it caused part of bug 47.
