# The learning rule

**Problem.** The starting rule (head, bias, gradient matching) gained nothing over the head-only control on the depth
task at delay 500, and diverged silently on long runs for an unknown reason.

**Method.** One product run of 48 stages and 36,000 steps takes 15 minutes, so options were screened in a throwaway C++
copy of the rule (five times faster), and the chosen ones were confirmed with `benchmarks/quality`. A GPU version was
written but never ran, because no GPU was free. Unless stated, screening figures are single runs of 24 stages of width
32, 128 rows, 15,000 steps and delay 400, as held-out loss. Two seeds differ by about 0.01. On the depth task
backpropagation reaches 0.33 and the head-only control 0.59; on speech they reach 0.79 and 0.87.

## The cause of the silent divergence

Diverged runs ended with activations 400 times their usual size. The first guess, that the bias was too large, was
wrong: capping its norm at 5% of the synthetic gradient still diverged (1.82). The cause is per element. When a hidden
unit dies, its update term becomes exactly zero but its bias persists for twice the delay. AdamW divides that
remainder by its own size and moves the unit's weights at the full learning rate for a thousand steps, with no
feedback, since the unit is silent. When the unit revives, its output is huge.

| Remedy, depth task, learning rate 3e-3 | Loss |
|---|---|
| None (beta2 = 0.99) | 1.57 to 1.73 |
| Add the variance of the unsmoothed late term to AdamW's denominator | 0.457 |
| Floor on the denominator, 3% or 30% of the mean second moment | 0.474, 0.465 |
| Clip each element to 0.1 or 0.3 of AdamW's denominator | 0.471, 0.505 |
| beta2 = 0.999 | 0.446 to 0.471 |
| No bias where the update term is exactly zero | 0.472 |
| **Both of the last two** | **0.446** |

The last row is the default. Masking needs no state and also works with a user's optimizer.

## The transport penalty

The head's loss is flat in directions that only later stages use. There the bias is a constant force, and the stage
overshoots for a whole round trip. The penalty `rho * mean(s^2) * |output - input|^2 / 2` adds curvature in every
direction, and the bias cancels its mean. Without the dead-unit fix it alone turned 0.776 into 0.477.

- After that fix: rho 0, 0.1, 0.3, 0.7, 1.5 gave 0.453, 0.430, 0.416, 0.423, 0.458. The default is 0.6, since short
  runs at width 64 preferred 1.
- The first version diverged on speech (1.28 to 1.31). It passed the penalty's gradient through the first stage's skip
  connection to the input projection, which is the gradient of no function. Rescaling the bias with the activations,
  a slowly averaged `mean(s^2)` and three penalties on the activation norm were tried first and did not cure it.
  Penalising the first stage's whole output was stable but bad (depth 0.62). The first stage now has no penalty.

## Other options

| Option | Result | Kept |
|---|---|---|
| All heads and the output layer start from the same weights (screened together with bias weight 0.95 to 1) | 0.415 to 0.400; speech 0.818 to 0.808 | yes |
| The same alone, 5,000 steps at width 64 | speech 0.851 to 0.839 | yes |
| Gradient matching at 0.03, 0.1 (against 0.430); at 48 stages, 0.05 (against 0.307) | 0.435, 0.438; 0.302 | as a switch |
| Matching through the head's current weights instead of the stashed ones | 0.527 against 0.530 | no |
| Head learning rate 1.5, 3, 6, 12 times the stage's | 0.451, 0.430, 0.437, 0.478 | 3 |
| Head weight decay 0, 0.1, 0.4 | 0.423, 0.430, 0.500 | 0.03 |
| Head twice as wide | 0.421 to 0.398; no gain on short runs at width 64 | as a setting |
| True gradient scaled by 0.5, 1.5, 2.5 | 0.452, 0.480, 1.044 | no |
| Subtract the current synthetic gradient instead of the stashed one | 0.474 | no |
| Extrapolate the bias | 0.470 | no |
| Pull the weights towards their moving average | 0.447 | no |
| Learning rate proportional to depth^0.5 or depth^-0.3 | 0.463, 0.462 (depth^0.25 gains 0.7% on short runs) | no |
| Early stages finish their decay early | 0.445 | no |
| Decay over the last 40% instead of 70% | 0.447 | no |

## What remains

A run of few round trips stays behind backpropagation. With 24 stages of width 64 and 5,000 steps, speech reached 0.807
with backpropagation, 0.800 at delay 100 and 0.831 at delay 600; the built-in generator reached 1.517, 1.581 and 1.651.
At delay 600 the bias gains under 1% there on the generator. Short queues matter more than any option above.

The regression predictor's learning rate was chosen at 12 stages and 6,000 steps from 3e-5, 2e-4 and 1e-3 (best: 2e-4
at delay 50 and 3e-5 at delay 500) and divided by 3 to 4 for the long runs. The `delayed` rule was tried at 1e-4, 3e-4
and 8e-4 at delay 50, and at 2e-5 and 6e-5 at delay 500. Backpropagation was tried at 6e-4, 1.2e-3 and 2.4e-3 (depth
0.234, 0.229, 0.291; speech 0.785, 0.764, 0.781), and the head-only control at 6e-4 and 1.5e-3.

On the held-back pendulum task at delay 500, the rule gained only 28% of backpropagation's lead over the control
(0.425, between 0.519 and 0.179). A learning rate of 3e-4 instead of 1e-3 was worse (0.526, between 0.600 and 0.188).
The cause was not investigated.
