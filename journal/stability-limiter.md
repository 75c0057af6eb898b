# SGD at high rates, and a loss that levels off (bugs 550 and 561)

Numbers are final held-out losses over backpropagation's, in one process, on the SGD regression of `benchmarks/quality/suite` unless stated.
"3x" is three times its tuned rate. Backpropagation survives 3.5x, and 2x without a warm-up. The rule diverged from 2.5x.

## Bug 550

**Cause.** A trace showed two oscillations: one with a period of 14 steps that began at a fifth of the peak rate, and one with a period of 3.
The first couples the stages. The last stage had no look-ahead, although its weights are as old as any when its gradient arrives upstream.
Clipping stopped neither, because its limit follows the norm up, and it acts only while the norm is high.

| Attempt | Result |
|---|---|
| Cut the rate when the gradient points uphill along the last step | Too late at 3x: a period of 3 has a small cosine with the last step |
| Cut it while the norm is twice its usual value | Stable, but 1.31 instead of 0.70 at 1x, and Muon 1.10: the norm also grows in healthy jobs |
| ... and the loss is above its average, for every optimizer | AdamW's rate fell to 0.00, since a lower rate does not lower a stage's gradient |
| Cut it while the *step* is 1.5 times its usual length and the loss is high | 0.38 at 3x, but the model died with a warm-up of 100 steps. Momentum hides the growth for 25 steps. |
| A look-ahead of 1 at the last stage, with that cut | 0.21 at 3x; diverges without a warm-up |
| Scale the gradient by the square of the excess over 1.7 | Stable everywhere, but 1.54 instead of 1.07 for a short job that leaves a plateau |
| ... only with a high loss | Diverges without a warm-up (3 of 6) |
| **... or in the first 50 steps** | **0.17 to 0.22 at 3x, 0.15 at 3.5x, 0.21 to 0.37 without a warm-up; the short job 1.08** |

The factor is on the gradient, so Muon ignores it. AdamW is exempt, because a threshold of 1.5 cost the dense regression 28%.
The LSTM and Nesterov tasks took part in these choices, so they are no longer held out.

**Wrong guess:** a fixed look-ahead of 2 at the last stage is harmless. It divides the stable rate of SGD without momentum by 5, and a linear model ended 18 times too high.
The look-ahead now follows the cosine of consecutive steps, which needs no knowledge of the optimizer.

## Bug 561

The test required a fall of 0.015 between the steps 2,250 and 3,250, at a constant rate of 0.01 with a weight decay of 0.1. That recipe forgets in 1,000 steps,
so every rule is near its equilibrium by then. The rule fell less than in 0.3.1 because it was already lower. Three seeds each:

| Rule | Fall | Final loss | Fall without weight decay |
|---|---|---|---|
| Backpropagation | 0.009 to 0.015 | 1 | 0.042 to 0.054 |
| No whitening, a delay of 200 | 0.036 to 0.047 | 0.97 to 0.98 | |
| The default, a delay of 200 | 0.008 to 0.024 | 0.96 to 0.98 | 0.034 to 0.043 |

So the code did not change. The test now has no weight decay, and a second one requires the old recipe to stay below backpropagation.
A weight decay of 0.01 was tried first; one seed fell by 0.0148.

## Short jobs with SGD

A perceptron of five layers with Nesterov momentum, 300 steps and 0.3 of its tuned rate ended at 1.41, and at 1.21 under whitened backpropagation. It was still leaving its
first plateau. Whitening shortened the gradient, and the floor on the step is relative to the optimizer's step *of that gradient*. AdamW hides this, and SGD does not.
Each whitened gradient now keeps its length, which had made SGD diverge before there was a limiter.

| Change | That job | At its tuned rate | The regression at 1x; 3x, 600 steps |
|---|---|---|---|
| None | 1.41 | 1.09 | |
| The full rate for a weak head (not kept) | 1.23 | 1.02 | 0.80; 0.15 |
| **The gradient keeps its length** | **0.94** | **0.82** | |
| Both | 0.82 | 0.80 | 0.49; 0.17 |

## Coupled weight decay

SGD and Adam added their decay after the whitening, so a ridge regression ended 8% from PyTorch's weights, and 16% with a step hook. The decay is now added before the
transform and subtracted after it, which leaves the optimizer's groups as they are. Both are within 3%. No attribute says whether another class couples its decay.

## Fine-tuning a wide model (bug 650)

30 steps of distilgpt2 at a rate of 0.0001 ended at 3.83 on workers, from 4.21, against plain PyTorch's 3.68. One process separated the causes:

| | No whitening | Whitening |
|---|---|---|
| Backpropagation | 3.687 | 3.805 |
| A delay of 2 | 3.720 | 3.822 |

The rule had been tuned at widths of up to 192, and v can be as large as the width. The suite's fine-tuning at width 48 showed no loss at any rate or length (0.98 to 1.00).

| Form | Excess of the mean training loss at step 14 | Regressions from random weights: AdamW, SGD, dense at 0.02 |
|---|---|---|
| As it was | 0.057 | 0.44, 0.57, 0.70 |
| P only after the optimizer | 0.054 | |
| P only before it | 0.017 | 0.74, 1.10, 1.18 |
| v at most 32 | 0.038 | 0.44, 0.59, 0.64 |
| v at most 8 | 0.013; held-out 3.712, and 3.734 with a delay of 2 | 0.53, 0.69, 0.84 |

The limit of 8 costs models from random weights a fifth, so only pretrained ones have it. A better signal would be the autocorrelation of the gradient along each direction,
which tells a persistent noisy gradient from an oscillation. It was not tried.
