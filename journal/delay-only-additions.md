# The rule's additions answer to the delay (bugs 47, 770 and 820 to 822)

**Problem.** Each addition was tuned on ten tasks with light-tailed, dense gradients. Ordinary recipes outside them ended 1.3 to 3 times above plain PyTorch, without any fault.

**Result.** Nothing is clipped by default. Whitening turns a step but does not lengthen it, and pauses while the gradient's energy lies in isolated steps.
A head has weight only when the lead exceeds the delay that the stage has measured to be tolerable, over the root of its cosine.

Numbers are final held-out losses over unclipped backpropagation's, in one process with the product's numerics, one seed and a delay of 3 unless stated.

## The step's norm

| The step's norm over the optimizer's own | One stage, 20,000 steps | AdamW, 2,000 | AdamW at a low rate, 500 | SGD without a warm-up | 24 built-in stages at a delay of 36, over 0.4.0 |
|---|---|---|---|---|---|
| 0.4.0: at least 1.3, typically 2 to 3 | | 0.44 | 1.05 | 0.34 | 1 |
| ... without clipping | 1.32 | 0.44 | | Diverges | 1.02 |
| 1 | 0.61 | 0.43 | 1.07 | 0.20 | 0.96; for heads too, 0.95 |
| 0.7; 0.5 | 0.43; 0.35 | | | | |
| **1, and up to 1.3 while the gradient has a lasting mean** | **0.63** | **0.41** | **1.02** | **0.20** | |

A ratio below 1 would be a hidden rate again. **Wrong guess:** the job at a low rate loses because a released direction still has a smaller factor than the
complement. Giving both the same factor left it at 1.07.

## A rare class

| Change | AdamW | SGD |
|---|---|---|
| 0.4.0 | 1.39 | 2.39 |
| No clipping | 1.21 | 1.37 |
| ... and no limiter; no head either; no whitening instead | | 1.27; 1.19; 1.05 |
| No head within the tolerated delay | 1.05 | 1.23 |
| ... and no whitening while consecutive norms differ twofold on average (three seeds) | 1.09, 0.89, 0.97 | 1.39, 1.54, 1.51 |
| **... or instead while the outlier share exceeds a half** | **1.12** | **1.00, 1.02, 0.99** |
| The same, always with the head | 1.13, 0.90, 1.00 | 1.07, 1.17, 1.10 |

**Wrong guess:** a rare class makes consecutive norms differ. With SGD most steps have no positive and are alike, so only a measure of energy finds it.
Whitening only where the measured gap is large was not tried, because CTC and fine-tuning gain from it at a small gap.

## The head's weight

| Change | Ratings; at a delay of 8 | AdamW; at 8 | SGD at 8 | CTC, seeds 0 to 2 |
|---|---|---|---|---|
| 0.4.0 | 3.17 | 0.44; 0.48 | 0.65 | 0.48, 0.49, 0.59 |
| No weight within the tolerated delay | 0.81; 3.43 | 0.41 | | 0.66 |
| ... and the bias at the full weight after 200 steps | -; 3.31 | | | |
| ... and the bias also where the synthetic gradient is 0 | -; 1.11 | | | |
| That bias, always with the head | 1.09 | | | |
| No weight within the tolerated delay over the cosine | -; 0.90 | -; 0.53 | 0.76 | 0.65, 0.53, 0.53 |

**Wrong guess:** the head's low cosine is the harm. Most of it was the mask on the bias, which dropped an embedding row's corrections in every step without that row.
The mask once saved the built-in model at a second beta of 0.99, so that model keeps it. At a delay of 80 it made no difference to that case, to AdamW with 0.98 or to Lion.

After an outage, the long delays raised the tolerated delay from 1.5 to 4.3, and the loss then spiked sixfold without the head. So those gradients are not measured.

With both changes, these onsets of the head were compared on two seeds:

| Onset | Ratings at a delay of 4; of 1 to 6 at random | With RAdam at 4; at random |
|---|---|---|
| The tolerated delay | 1.07, 1.16; 1.01, 0.96 | 1.08, 1.50; 1.42, 1.31 |
| **... over the root of the cosine,** or over the cosine | **0.81, 0.81; 0.94, 0.88** | **1.08, 1.06; 1.68, 1.49** |

The root departs less from the earlier rule for good heads. The last cell is open, and its cause is not known. One untested guess: a burst beyond the tolerated delay becomes a single step of RAdam.

The outlier share first averaged 200 steps. A job of 1,500 steps with SGD then ended at 1.09 to 1.14 under random delays, because the detection took over 300 steps. With 100 it ends at 1.00 and 1.02.

## Result on workers

| Case, seeds 0 to 2 | Kinetic | Plain PyTorch |
|---|---|---|
| Rare class, AdamW: loss x 1,000; recall | 4.59, 4.51, 4.20; 0.55, 0.43, 0.56 | 4.21, 4.64, 4.66; 0.47, 0.34, 0.36 |
| Rare class, SGD: loss x 1,000 | 7.37, 7.26, 7.70 | 6.85, 7.20, 7.55 |
| Ratings: loss x 1,000 | 6.40, 5.49, 7.30 | 7.08, 7.04, 6.57 |
| Fine-tuning: the highest loss over the earlier lowest | 1.1, 1.0, 1.1 | |

The held-out tasks `adam_long` and `dense_long` ended at 0.90 and 0.81 in one process, before the last three changes. `nesterov_long` and `adamw_long` have not been run.
The 24 built-in stages ended at 0.96 times the loss of 0.4.0, for one seed.
