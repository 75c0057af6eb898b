# 561: the loss levels off with late gradients and weight decay (open)

**Found by** a test that was then weakened ([the first study](../stability-limiter.md#bug-561)).

**Symptom.** At a constant rate of 0.01, a weight decay of 0.1 and a delay of 200, the loss should fall by 0.015 between the steps 2,250 and 3,250.

**Attempt.** Whitening multiplied the weight decay with the rest of the step (bug 770), which hastened the equilibrium. Without that, three seeds fall by 0.033, 0.009 and 0.010, against 0.008 to 0.024.
Backpropagation falls by 0.009 to 0.015 and ends higher, so a rule would probably have to learn more slowly to pass.

**Test.** The original one is back as an expected failure: `test_the_loss_keeps_falling_with_late_feedback_and_weight_decay`.

A rate that falls with the lead was [rejected](740-lag-raises-final-loss.md) too.
