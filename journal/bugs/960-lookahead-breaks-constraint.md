# 960: passes used weights outside a hook's bounds

**Found by** a model-run check of promise T18.

**Symptom.** A post hook clamped a gain to at least 0.0001, and the forward pass took its square root. The job failed with a NaN.

**Cause.** The look-ahead extrapolated the weights after the hook.

**Fix.** With a step hook or a class outside `torch.optim`, each extrapolated value keeps its sign and stays within the range of its tensor.

**Test.** `test_weights_of_the_passes_stay_within_the_bounds_of_a_hook`.

**Cost.** A few more sweeps over such a stage's weights in each step. A subclass of SGD ends at 0.54 times backpropagation's loss, against 0.56.

**What remains.** A bound that differs between elements and is not 0 can be crossed, and a fixed norm holds only to first order. `lookahead_steps = 0` avoids both.
Matrices are also rounded to `wire_dtype`.

**Failed attempt.** Without any look-ahead, that subclass diverged at a delay of 4 and its tuned rate.
