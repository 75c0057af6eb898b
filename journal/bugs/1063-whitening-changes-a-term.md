# 1063: whitening changed the strength of a custom optimizer's term (partly open)

**Found by** a model-run review of the documented limits. **Symptom.** A class that adds `0.25 * w` to the gradient ended 9% from the weights of backpropagation.

**Cause.** With user code only the gradient is transformed, so the equilibrium was `P(P(G)) + term = 0` instead of `G + term = 0`.

**Fix.** At the equilibrium of a weight decay, the gradient's mean is `-d * w`. Each tensor estimates `d` over 100 steps, and that part bypasses the transform.
The only fixed point then has the true `d`.

The distance from backpropagation's weights, for one linear layer after 600 steps:

| Design | `0.25 w` | `2 w` | `0.02 w` | `0.03 sign(w)` | `0.25 (w - 0.2)` |
|---|---|---|---|---|---|
| Before | 9.3% | 16% | 1.6% | 9.4% | 13% |
| **The estimate of `d`** | 0.2% | 0.6% | 0.7% | 8.5% | 12% |
| A fit of `w` and `sign(w)` | | 1.2% | 0.8% | 3.5% | 12% |
| Adding the moving average of `G - P(P(G))` to each element | 2.5% | | | | |

**Wrong guess:** that the last design, which suits any term, is harmless. At a delay of 4 it raised a regression's loss from 0.0064 to 0.0098 with a subclass of SGD, and from 0.0035 to 0.0075 with
one of AdamW, where backpropagation has 0.0052. The fit of two vectors still misses the test's 3%, so it was not kept.

**Tests.** `test_term_of_a_custom_optimizer_has_the_strength_that_it_has_in_pytorch`, whose L1 case is an expected failure, and on workers `test_weight_decay_of_an_optimizer_class_has_the_optimum_of_backpropagation`.

**Cost.** A few more sweeps over the weights of a stage with user code, not timed. Those two regressions changed by 2 and 9%, and by -11 and 8%, for two seeds.

The estimate also mistook growing weights for a decay, which was [bug 1401](1401-decay-estimate-raises-loss.md).

**What remains.** A term that is not proportional to the weights. A pre hook applies any term exactly.
