# 47: fine-tuning had spikes again

**Found by** the model-run `learning` check (`fine_tuning_diverges_without_fault`).

**Symptom.** Without a fault, the training loss rose to 3 to 5 times its lowest, at a rate that suits backpropagation.

**Cause.** The stage's measurement tolerated less than one step of delay. The lead limit has a floor of 1, which avoids lockstep, and the
rate was derived from that limit, so it stayed full. The whitening lengthened the steps too (bug 770).

**Fix.** The rate follows the measured delay itself. It falls to at most the usual weight of a late gradient, 0.45 at a delay of 1.

**Test.** `test_fine_tuning_at_a_rate_that_tolerates_no_delay_has_no_spike` in `tests/unit/test_learning_recipes.py`.

**Cost.** None was measured: after 1,500 steps the loss is 0.63 to 0.67 times backpropagation's, against 0.67 before.

**Failed attempts,** as the highest loss over the earlier lowest, in one process (3.2 before): only the fix of bug 770, 2.2 to 2.4; also a look-ahead of 1 or 3
more steps, 2.8 and 4.3; no whitening, 2.8.
