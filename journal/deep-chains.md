# Deep chains with SOAP (bug 823)

**Problem.** 48 x 10 machines ended at 0.072, and one process at 0.042 on a thirteenth of the frames ([full-run-loss.md](full-run-loss.md)).

Figures are final held-out losses. Unless stated, they are of one seed, and a repeat differs by about 3%. All have SOAP, betas (0.9, 0.99), a quadratic decay over 90%, and only weights that are one step old.
The delay is the first stage's, and falls linearly along the chain. BP is backpropagation with SOAP and current weights, at a rate of 0.004 and a weight decay of 0.15; it was not tuned further.
*Small teacher* is the depth task with 10 features and 16 classes.

## The change

It applies to the built-in model from random weights, under the synthetic rule with SOAP, from 16 stages.

1. **The rate rises along the chain,** geometrically from `1 / (1 + (stages - 1) / 4)` to 1 times `learning_rate`. The weight decay's step stays the same at every stage.
2. **Every head has a second block.**
3. **A slow average** of the true gradients, over 8 filter lengths and at twice their weight, is added to the bias.

## Results of the product's code

These are of `benchmarks.quality.harness`, in one process. M is 48 x 16 with 12,000 steps of 1,024 rows and a delay of 100, at a rate of 0.003 and a weight decay of 0.3. "Before" has the same settings.

| M, seeds 0, 1, 2 | Before (seed 0) | Now | BP | Ratio | Now with current weights (seed 0) |
|---|---|---|---|---|---|
| Small teacher | Not run | 0.093, 0.090, 0.089 | 0.081, 0.082, 0.080 | 1.14, 1.10, 1.12 | 0.086 |
| Pendulum | 0.349 | 0.192, 0.204, 0.192 | 0.120, 0.121, 0.119 | 1.60, 1.69, 1.60 | 0.169 |
| Depth, held out of the tuning | 0.378 | 0.241, 0.260, 0.237 | 0.206, 0.195, 0.200 | 1.17, 1.33, 1.18 | |

| Other runs | Before | Now | BP |
|---|---|---|---|
| L, below | 0.119 | 0.076 | 0.059 |
| The generator's teacher: 24 x 32, 8,000 x 2,048, delay 48, rate 0.004, weight decay 0.15 | 0.233 | 0.192; 0.168 with current weights and a weight decay of 0.25 | 0.166 |
| That teacher **on workers,** audited: 16 stages of width 32 with 2 replicas, 4,000 x 2,048, no lag, rate 0.004, weight decay 0.4 (BP: 0.2) | 0.294 | 0.275 | 0.270 |

**The aim of 1.1 is missed.** Current weights would lower the loss by a further 8 to 12%. What forbidding old weights costs in goodput was not measured.

| Change to L, 0.0755 (small teacher, 48 x 16, 16,000 x 2,048, delay 100, rate 0.004, weight decay 0.15) | Loss |
|---|---|
| Without the slow average | 0.0806 |
| A first stage's rate of 0.2 instead of 0.08 | 0.0790 |
| Rate and weight decay 0.002, 0.3; 0.008, 0.075 | 0.0750; 0.0802 |
| Weight decay 0.05 | 0.108 |

| Change to M on the small teacher, 0.0932 | Loss |
|---|---|
| Heads of one block | 0.100 |
| A first stage's rate of 0.03, with 0.005 and 0.18 | 0.0930 |
| Weight decay 0.6 | 0.121 |
| A delay that moves between 30 and 150 steps | 0.0976 |
| No true gradient for 6% of the job | 0.0937 |
| The second half 100 steps late, with interim gradients; before the change | 0.104; 0.120 |

So the product of rate, weight decay and step count should be near 10: it was 3 and 22 in the two worst rows. A lower rate costs nothing, and passes each loss earlier.
For 2 billion frames that suggests 0.001 and 0.25. **That is an extrapolation** to 4 times the width and 20 times the rows, with a predicted loss of 0.035 to 0.055.
`large_job.toml` has 1 billion frames with 0.0015 and 0.3, for which the prediction was 0.053. [That run](time-48-stages.md) ended at 0.042.

**Cost.** By count, at width 64 the passes have 23% more arithmetic, and the weights, update sums and SOAP step are 30% larger. In one process, the runs took 16 to 29% more processor time.
With an exponent of 0.3 in frames, that time would buy 4 to 7% of loss. The large job's batches would have exceeded the limit of a brief pass and moved to a thread, so that limit rose by a third.

**Short chains lose.** At 6 x 20 on 120 machines, three alternating pairs had a goodput of 4,700 to 5,670 microbatches a second, against release 0.4.0's 6,110 to 7,420. After 80 s their losses were 0.415, 0.420 and 0.381,
against 0.410, 0.370 and 0.362. Other changes were in those runs too. So the change starts at 16 stages, the shortest chain in which it gained; none from 7 to 15 was run. **Its time to a loss at 48 stages on a cluster is not in these figures.**

## Attempts

These ran in a reimplementation of the rule at width 16, which is not committed. U is the small teacher on 24 stages, with 6,000 steps of 2,048 rows, a delay of 32, a rate of 0.008 and a weight decay of 0.15.
BP at that rate ends at 0.094.

| Cumulative | Loss | Other changes to that row |
|---|---|---|
| U | 0.173 | Current weights: 0.147. Passing on the activations of weights averaged over 4, 10, 40 steps: 0.176, 0.194, 0.290. |
| The slow average | 0.145 | A tenth of the input matrix's rate and decay: 0.148. A first stage's rate of 0.02: 0.138. |
| A first stage's rate of 0.1 | 0.127 | See below. |
| Rates of 0.025 for the heads and 5 times for the output layer, and a look-ahead of 3; not adopted | 0.119 | See below. |
| The second block | 0.115 | Four blocks: 0.115. A delay of 4: 0.116. The fresh true gradient in place of the head's: 0.114. Current weights: **0.101**. |

The last row says that, on this task, neither the head nor the delay is the limit any more. Old weights are.

| Change to 0.127 | Loss |
|---|---|
| The weight decay scaled like the rate; none for the input matrix | 0.157; 0.172 |
| Current weights; only for heads; only for stages | 0.109; 0.117; 0.114 |
| A slow average of weight 5; a filter of at least 400 steps; of 4 delays and at least 50 | 0.125; 0.150; 0.132 |
| A first beta of 0.8; a look-ahead of 5; 2.5 times the direct term; linear decay | 0.137; 0.126; 0.147; 0.141 |
| A head's rate of 0.005; 0.04 | 0.153; 0.118 |
| SOAP's mean share 0.05; 1 | 0.128; 0.133 |

| Change to 0.119 | Loss |
|---|---|
| A lower rate in SOAP's directions of large variance: of stages; of heads; of BP (0.094) | 0.125; 0.117; 0.086 |
| A pull towards the weights' own average; a push from it | 0.179; 0.166 |
| A quarter of the bias from a 6 times shorter filter | 0.124 |
| Against old weights: a second difference in the look-ahead; a first beta of 0.96 for heads; of 0.97 for the last stage | 0.118; 0.119; 0.119 |

A random search over 20 constants found nothing better than its start in 27 runs.

On M with pendulum, 0.213 in the reimplementation, nothing helped. A momentum and a look-ahead that grow with the delay, which had gained 29% at a delay of 24, gave 0.277, and 0.365 with a higher rate.
A slow average of weight 5 gave 0.264, a weight decay of 0.17 gave 0.361, 0.3 of the direct term 0.217, faster heads 0.268, and a first stage's rate of 0.02 gave 0.208.
More gain or less decay hurts, so we infer that the loop through the late gradients is close to oscillation there.

**Why the rates help** is inferred. With them the first blocks change the activations by 5 to 8% instead of 15 to 40%, so early heads impose fewer features. The unscaled weight decay also shrinks the input matrix, which lets
later blocks outweigh it. **Wrong guesses:** that each stage's oscillation is amplified along the chain, which averaged weights would have cured; and that the second block would be the largest gain.

## AdamW is unchanged

On the 24 x 1 benchmark's settings in one process, at a delay of 20, the loss is 0.209. The slow average gives 0.218. [Bug 740](bugs/740-lag-raises-final-loss.md) has the other two parts.
