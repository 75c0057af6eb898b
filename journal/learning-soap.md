# Old weights, the output layer and SOAP

**Problem.** 960 machines ended at 0.132 on 2 billion frames, in 24,415 steps of 81,920. Backpropagation with AdamW reached 0.0705 on a tenth of the
frames, in steps of 4,096. Repeating that run's arithmetic takes 80 core-hours, so the causes were sought in smaller runs of `benchmarks.quality.run`.

Figures are final held-out losses of one seed. A percentage in brackets is the largest rise during a run. *Old* is the share of a step's rows
that use the previous step's weights, as replicas do while they wait for a reduction. The schedule decays over the last 90%.

| Proxy | Task | Stages x width | Steps x rows | Old | First stage's delay | Rate, weight decay |
|---|---|---|---|---|---|---|
| T | Teacher | 8 x 32 | 6,000 x 2,048 | 0 | 47 | 0.003, 0.1 |
| W | Teacher | 16 x 64 | 6,000 x 1,008 | 1 | 50 | 0.004, 0.15 |
| Q | Teacher | 48 x 32 | 3,000 x 1,024 | 1 | 52 | 0.0015, 0.1 |
| M | Teacher | 48 x 32 | 8,000 x 1,024 | 1 | 52 | 0.003, 0.1 |
| S | Small teacher | 16 x 32 | 6,000 x 1,008 | 1 | 50 | 0.004, 0.15 |
| L | Small teacher | 12 x 32 | 3,000 x 4,032 | 0.75 | 27 | 0.004, 0.15 |
| A | Small teacher | 16 x 32 | 24,000 x 1,024 | 1 | 140 | 0.0015, 0.15 |

The small teacher is the depth task with 8 features and 16 classes, on which a small model reaches the large run's range of losses.

## Each cause and each change

| Rule, cumulative | W | M | S | L | A |
|---|---|---|---|---|---|
| As on 960 machines | | | | | 0.0618 |
| int16 activations ([learning-precision.md](learning-precision.md)) | 0.357 | | 0.104 | 0.108 | 0.0606 |
| A look-ahead for the head (3 steps in W and S) | 0.313 | 0.290 | 0.092 | 0.092 | 0.0553 |
| A higher rate for the output layer | | 0.275 | | 0.087 | 0.0520 |
| **SOAP** (in W without the previous change) | **0.251** | **0.236** | | **0.071** | **0.0434** |
| Control: the second row without old weights (A: the third) | 0.273 | | 0.076 | 0.083 | 0.0485 |
| Control: a delay of 1 step (S: of the previous row; A: of the fourth) | | | 0.077 | | 0.0544 |
| Backpropagation on the same steps: AdamW; SOAP | 0.241; 0.180 | 0.214; 0.188 (input axis only) | 0.075; 0.057 | 0.074; 0.052 | |

**Wrong guess:** that the delay of true gradients is the main cause. It costs nothing in S and A, and 6 to 11% in T. Old weights cost 30 to 36%.
The large run's share of old weights was not recorded.

## The head's look-ahead

One step of delay lowers the largest stable curvature about 38 times ([weight-age.md](weight-age.md)). The stage had a look-ahead against that, and
the head, at up to 8 times the rate, had none. In S, old weights in the head alone give 0.089, and in the stage alone 0.087.

With the head's look-ahead of 3 (S 0.092, L 0.091): a head's beta1 of 0.97 gives 0.090 in S, a third of its rate 0.088 in S and 0.097 in L, and SOAP for
the head alone 0.090 and 0.094. Look-aheads of 2 for both give 0.092 in L. Without old weights the head's look-ahead changes L from 0.083 to 0.085, and
pendulum (24 stages, the last one 500 steps late) from 0.316 to 0.303. So it needs no setting of its own.

Old weights still cost 8 to 14%. Forbidding them would idle every replica during each reduction, and was not timed.

## The output layer

SOAP first made Q worse: 0.701 (10%) against AdamW's 0.532, and 0.756 (34%) without old weights. The loss stopped falling after stage 12, and the
cosine at stage 46 was 0.69 instead of 0.96. The output layer had an eighth of the heads' rate, so the last stage read the activations worse than the
head before it. We infer that all 47 stages then corrected that one error.

| Change to Q with SOAP | Loss |
|---|---|
| No direct term; 0.4 of F in the bias; true gradients ignored | 0.849 (20%); 0.647; 0.713 |
| beta2 of 0.99 | 0.575 |
| **8 times the rate for the output layer;** for the whole last stage | **0.527;** 0.525 |
| At a rate of 0.004: as it was; 6 times for the output layer; AdamW as it was | 0.504; 0.463; 0.453 |

So in this short, deep run SOAP only ties with AdamW. The output layer's rate helps AdamW too: by 5% in M and L, and from 0.331 to 0.295 on pendulum behind
the last of 48 stages. Its limit of 0.024 is the highest rate tried. **Wrong guess:** that the residual stream grows until later stages have no effect. Its
RMS grows 2 to 6 times along the chain, as under backpropagation. A PyTorch model's output layer is not known, so it keeps its rate.

## Which SOAP

All with the head's look-ahead; only M has the output layer's rate.

| Variant | W | M | S, no old weights | L | Pendulum |
|---|---|---|---|---|---|
| AdamW | 0.313 | 0.275 | 0.076* | 0.091 | 0.303 |
| The input axis only | 0.266 | 0.255 | 0.074* | 0.083 | 0.241 |
| Both axes | 0.254 (5%) | | 0.069 | 0.078 (8%) | |
| Both, with F in the stage's second moments | 0.254 | | 0.071 | 0.078 (10%) | |
| **Both, with 23 to 33% of the stage's second moments averaged over outputs** | **0.251** | **0.236** | **0.067** | **0.079** | **0.226** |
| The stage alone, and AdamW for its head (M: the input axis only) | | 0.297 | 0.255* (59%) | 0.133 (22%) | |

Starred runs lack the head's look-ahead. Plain SOAP on both axes is close to instability: L without old weights or that look-ahead ended at 0.112 (24%), and
with a fifth of the direct term at 0.096 (46%). Our explanation is that the output basis isolates directions in which the head's loss is flat, and AdamW
scales their late gradients up to the full rate. The averaged share bounds that factor, and no run with it rose by more than 7%.

The input axis alone also took speech from 0.804 to 0.765 (6 x 64, steps of 1,024), and the spectra from 1.559 to 1.396 (4 x 64, steps of 2,048). Rotating
speech's 440 features too gave 0.779. In 50,000 steps of 128 rows at a delay of 500, the final SOAP ends at 0.380 and 0.344 on depth and pendulum, and AdamW at
0.357 and 0.350.

**The default depends on the step's size.** A step costs as much as the passes of about 500 frames, so SOAP would take 40% more time at 1,024 frames a step, and it
loses on tiny steps. From 8,192 frames it adds about 6% to a stage's arithmetic. It may pay from 2,048 on, which was not timed on workers. With many replicas
the step is serial time: 1.3 ms beside the 60 ms of the 960-machine run's steps. Backpropagation gets the same default, and gains more from it than the rule does.

## What gained nothing

| Proxy, and its loss | Change | Loss |
|---|---|---|
| T, 0.381 | A delay of 1; true gradients ignored; backpropagation at 0.006 with AdamW, SOAP | 0.345; 0.572; 0.333, 0.286 |
| | 0.4 or 2.5 times F in the bias; 0.15 or 0.4 times with a filter of 1.5 delays | 0.420, 0.515; 0.491, 0.426 |
| | A second, slower integrator of F | 0.399 |
| | Twice F, whitened towards the covariance of S with exponents of 0.5, 1 | 0.402, 0.994 |
| | 4 times the direct term; a direct term that does not decay with the schedule | 0.424; 0.459 (55%) |
| | Betas (0.9, 0.99); (0.97, 0.99); no look-ahead | 0.386; 0.778 (49%); 0.374 |
| | Weight decay 0.01, 0.3; quadratic decay from 0.005 | 0.411, 0.366; 0.374 |
| | The head: a rate of 0.006; a weight decay of 0.2; 3 times the width, at a third more time | 0.398; 0.381; 0.356 |
| | Late gradients alone at 0.001: AdamW, SOAP | 0.976, 0.728 |
| T with plain SOAP, 0.358 | 3 times the direct term; 0.4 times F; 3 times the head's width; a rate of 0.008 | 0.418; 0.413; 0.353; 0.332 |
| T at 0.008, 0.347 | A delay of 1; a rate of 0.02; weight decay 0.25; decay over the last 40% | 0.326; 0.375; 0.378; 0.362 |
| | beta1 of 0.75, 0.5; a look-ahead of 10; 0.4 of the direct term, none | 0.361, 0.384; 0.383; 0.351, 0.359 |
| S without old weights, 0.076 | Interim gradients from every fourth stage; 0.3 of the direct term; a rate of 0.0015 | 0.078; 0.079; 0.095 |
| L with the head's look-ahead, 0.092 | A rate of 0.008; weight decay 0.04; beta2 of 0.98; quadratic decay | 0.101; 0.096; 0.093; 0.102 |
| | beta1 of 0.95 for stage and head; for the stage, with the output layer's rate | 0.331 (45%); 0.108 (29%) |
| L with SOAP on the input axis, 0.083 | A rate of 0.008; weight decay 0.4; beta2 of 0.99 | 0.090; 0.094; 0.077 |
| M with SOAP on the input axis, 0.255 | Weight decay 0.3; beta2 of 0.99; 2.5 times the direct term; twice F | 0.257; 0.261; 0.263; 0.285 |
| L and M with the chosen SOAP, 0.079 and 0.236 | A third of the head's rate and beta2 of 0.99 (M: weight decay 0.2) | 0.071 and 0.243 |

T was the wrong proxy: its model is too small to get below 0.28, and it had no old weights. Runs of 48 stages and 1,200 steps all ended on a plateau of
0.66 to 0.90, and separated nothing.

## On running workers

[learning.md](../docs/learning.md#large-steps) has the result: 48 x 2 on ten times the frames ends at 0.180, which is 8% below backpropagation with AdamW and 14%
above it with SOAP. **The goal is missed against the better baseline.** The workers' settings were not tuned. A first start was stopped after 90 s, because
96 workers on 8 cores were lent back and forth every second, so the run has `move_workers = false`.

| Baseline on 10 million frames | Rows, rate, weight decay: loss |
|---|---|
| AdamW | 512, 0.002, 0.1: 0.196; 512, 0.0013, 0.1: 0.199; 1,024, 0.003, 0.2: 0.209; 1,024, 0.005, 0.1: 0.213 |
| SOAP | 1,024, 0.003, 0.15: 0.158; 1,024, 0.003, 0.06: 0.160; 2,048, 0.006, 0.15: 0.166 |

The changes lower the proxies' losses by 30 to 34%. The same factor would take the 960-machine run from 0.132 to about 0.09, still above 0.0705.

The held-out loss is as noisy as before: 6 of 36 evaluations rose by over 5%. Backpropagation rose by up to 24% in S and L, so we attribute that to the learning rate
and the small sample. Evaluating an average of the weights was not tried.

A run with SOAP and 9 failovers was recomputed bit for bit by `tests.replay`. Stages of widths 1, 2 and 4 end at 2.25, 1.74 and 1.38 with SOAP, and at 2.12, 1.81 and 1.39
with AdamW (1,500 steps of 16 rows). A stage of 21 million parameters made 12 steps; its large matrices are not rotated.
