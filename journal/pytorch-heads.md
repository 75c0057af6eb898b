# When a PyTorch stage follows its head

**Problem.** With full trust in its heads, a U-Net with skip connections ended 15% above backpropagation. Short fine-tuning
jobs were also behind, and heads that had earned no trust cost a second backward pass for every batch.

"Harness" is `benchmarks.quality.harness.Chain` on the PyTorch model in one process. A stage's delay is one step for each
later stage, plus one; "3x" triples the first part. Losses are on the validation split, as means of the seeds that are named.
The figures on running workers are in `benchmarks/real_models/README.md`.

## Wrong guess: at a short delay, late gradients alone will do

Adam's momentum is already 9 steps old, so a delay of 4 with the look-ahead seemed harmless. The plan was to drop the head
below some delay and to step at the full rate, at the cost of backpropagation. It worked on the first task that was tried, and on no other:

| Rule | U-Net, 900 steps, 2 seeds | Whisper digits, 50 steps, 3 seeds | Whisper CTC, 950 steps, 1 seed | Conformer, 633 steps, 1 seed |
|---|---|---|---|---|
| Backpropagation | 0.0127 | 0.850 | 0.295 | 0.166 |
| The rule of 480e38d | 0.0139 | 0.845 | 0.249 | 0.157 |
| Late gradients alone, at the rate c | 0.0143 | 0.837 | 0.157 | 0.272 |
| ... at half of the full rate (0.6 for digits) | | 1.084 | | 1.969 |
| ... at the full rate | 0.0124 | 1.126 | 1.855 | 2.305 |
| ... and a look-ahead of the delay (twice that for digits), without smoothing | 0.0129 | 1.146 | | 1.834 |

At a delay of 0 the full rate gives 0.806 on digits, so the delay is the cause. Momentum lets Adam run at a curvature far above
the limit of a delayed step, and a look-ahead cannot predict the gradients in flight. c stayed, and so did the Conformer's synthetic
pass: it costs 1.6 times as much a step, and the late gradients alone were 73% behind at equal steps. They were not tried at equal time.

## The U-Net

Each row is the only change from the second one. Two seeds; backpropagation reaches 0.0127.

| Change | Delay 1x | Delay 3x |
|---|---|---|
| None: the head reads the first tensor | 0.0139 | |
| The head reads every tensor, and each gets a synthetic gradient | 0.0136 | |
| The bias is phased in over 200 steps instead of 1,500 | 0.0146 | 0.0151 |
| ... over 100, with a filter of 30 steps instead of 150 | 0.0129 | |
| Late gradients weigh 2 c beside a trusted head | 0.0128 | |
| 3 c | 0.0124 | 0.0132 |
| 5 c | | 0.0129 |
| 3 c, without the bias | | 0.0135 |

The missing skip connections were the first suspect, and explain a quarter of the gap. A head of single frames has another
minimum than the convolutional decoder, and c = 0.24 gave the true gradient too little weight to move it. **Chosen:** 4 c, fading beyond
a delay of 32 steps. The rows above also raised the rate to sqrt(1 + w^2); the product changes only the mixture. 3 c left the
Conformer unchanged (0.158 against 0.159). The dense chain keeps c, because a larger direct term had failed there.
On running workers, seeds 0, 1 and 2 of the U-Net end at 0.0125, 0.0127 and 0.0126, and under `backprop` at 0.0123, 0.0131 and 0.0124.

## Pretrained weights

Whisper's heads reach a cosine of 0.1 to 0.3, which is half to full trust. A step along S advances along the true gradient by its cosine,
and a late step by c, so a pretrained stage now follows its head only while the cosine exceeds c. In an outage c falls, and the head
comes into use. Random weights keep the test a >= c, because their heads are what gets CTC off its plateau.

| Task | Backpropagation | Heads in use while a >= c | While the cosine >= c |
|---|---|---|---|
| Whisper CTC, seeds 10 and 11 | 0.295, - | 0.216 or 0.263 (c or 3 c), 0.134 | 0.279, 0.131 |
| ... milliseconds a step | 174 | 308 to 323 | 213 to 237 |
| wav2vec2, seed 10 | 0.191 | 0.274 | 0.256 |
| ... milliseconds a step | 1,328 | 1,820 | 1,611 |

The gain is in time. The losses differ by less than the seeds do, since they depend on when CTC leaves its plateau.

That plateau lasts over 200 steps, so Whisper with CTC says nothing about short jobs: every rule ended at 2.2 to 2.4. The
jobs of 50 to 1,000 steps classify digits instead. Their rate of 1e-4 was backpropagation's best: 0.888, 0.850 and 0.944 at 5e-5,
1e-4 and 2e-4 after 50 steps, and 0.339, 0.206 and 0.193 at 2.5e-5, 5e-5 and 1e-4 after 200.

## The head's size

The budget was half of *all* the stage's parameters, and did not cover the output layer. It is now scaled by the trained share and
covers both layers. A trained output layer of any rank has a parameter for each token, so a large one is replaced by at most 64 trained rows
and a constant random matrix. Hashing the tokens would be cheaper, but a user's loss needs the model's own outputs.

## A job of 68 steps

All Transformer layers of wav2vec2 in 4 stages, on clean single digits, ended at 0.338 on running workers, where an earlier run of `backprop` had
reached 0.301. In the harness, at one step less of delay, seeds 1 and 2 gave 0.239 and 0.345 against backpropagation's 0.353 and 0.369, so that gap
is noise. Applying each late gradient in one step, instead of half of the waiting ones, gave 0.402 and 0.383 here and gained 7% on
Whisper's 50 steps. It was not kept.

**Wrong guess: that the gap was noise.** More seeds showed that the test of the cosine had made this job worse. Its heads are released
after 14 steps with a cosine near 0, then train in one step of 8, and are never followed. A pretrained stage now treats its head as useful
for its first 200 steps, and follows it by its trust. A job of 2,000 steps or more holds its head that long anyway, and is unchanged.

| Rule | Harness, seeds 0 to 6: mean (range) | Running workers, seeds 0, 1, 2 | Whisper digits on workers, mean of three: 50; 200 steps |
|---|---|---|---|
| Backpropagation | 0.223 (0.158 to 0.335) | 0.203, 0.193, 0.335 | 1.087; 0.176 |
| The cosine's test from the release | 0.314 (0.204 to 0.419) | 0.527, 0.228, 0.507 | 0.914; 0.125 |
| **From step 200** | 0.243 (0.190 to 0.282) | 0.443, 0.178, 0.273 | 0.855; 0.135 |

Those steps take about a fifth more processor time. One run of three on workers is still outside backpropagation's range.
