# 960: passes used weights outside a hook's bounds (open for optimizer classes)

**Found by** a model-run check of promise T18.

**Symptom.** A post hook clamped a gain to at least 0.0001, and the forward pass took its square root. The job failed with a NaN.

**Cause.** The look-ahead extrapolated the weights after the hook.

**Fix.** With a step hook or a class outside `torch.optim`, each extrapolated value keeps its sign and stays within the range of its tensor.

**Test.** `test_weights_of_the_passes_stay_within_the_bounds_of_a_hook`.

**Cost.** A few more sweeps over such a stage's weights in each step. A subclass of SGD ends at 0.54 times backpropagation's loss, against 0.56.

**Failed attempt.** Without any look-ahead, that subclass diverged at a delay of 4 and its tuned rate.

## Bounds of single elements, and rounding

**Cause.** A tensor's range says nothing of one element's bound, and bfloat16 rounds 0.1 up to 0.1001.

**Fix.** With a step hook, an extrapolated element stays between the lowest and the highest value that it has had after a step. Those satisfy any fixed bound. All values also travel in float32.

**Tests.** `tests/unit/test_bounded_lookahead.py`, and on workers `test_no_replica_runs_a_pass_with_weights_beyond_the_bounds_of_a_hook`.

**Cost.** A stage with a hook that [writes to the weights](1400-every-hook-pays-for-bounds.md) sends 6 bytes for each weight instead of 2, and saves 2.5 more copies of its weights. A regression at a delay of 4 ends higher, in one process with three seeds:

| Optimizer | Change of the loss | Seed 0 over backpropagation's, before and after |
|---|---|---|
| SGD at 0.2 | 14, 15 and 4% | 0.50, 0.57 |
| SGD at 0.4 | 7, 7 and 15% | |
| AdamW | 27, 30 and -3% | 0.68, 0.86 |

**What remains.** The same fix would cover a bound in a class's own `step`, but every class outside `torch.optim` would pay that cost, and few have bounds. So that case stays an expected failure.
A post hook avoids it. A fixed norm holds only approximately, and so does a bound of single elements that tightens over time. `lookahead_steps = 0` avoids both.
