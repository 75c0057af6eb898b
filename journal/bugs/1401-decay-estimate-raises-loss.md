# 1401: the estimate of a weight decay raised the loss of every optimizer with user code

**Found by** an independent, model-run check of the fix of bug 1063. No release had it.

**Cause.** The gradient also has a mean along the weights while they grow, as a classifier's do. That mean was taken for the equilibrium with a decay, and bypassed the whitening.

**Fix.** At an equilibrium the steps do not follow that mean. So the estimate is multiplied by one minus the ratio of two moving cosines with the weights: the steps', over the negative gradient's.

Held-out loss of 3 stages after 500 steps at a delay of 4, in one process, for two seeds:

| Optimizer | Before the fix of 1063 | With it | Now |
|---|---|---|---|
| AdamW with a clipping hook | 0.183, 0.198 | 0.201, 0.213 | 0.183, 0.198 |
| Like Lion | 0.555, 0.588 | 0.633, 0.688 | 0.555, 0.590 |
| Like LAMB | 0.148, 0.150 | 0.169, 0.172 | 0.147, 0.150 |
| Like Adafactor | 0.241, 0.255 | 0.269, 0.286 | 0.240, 0.255 |

The case of bug 1063 ends 0.3% from backpropagation's weights, against 0.2%.

**Wrong guess:** that the hook's 10% came from the bounded look-ahead. The first row's middle value is without that, and hardly differs with it.

**Test.** `test_growing_weights_are_not_mistaken_for_a_weight_decay`.

**Cost.** Six more sweeps over the weights of a stage with user code, not timed, and four saved numbers for each tensor.
