# Keeping the rule stable in long runs

**Problem.** At commit 480e38d, 5 x 5 workers on 120 million generated frames rose from a held-out loss of 1.39 to 2.31 without
a fault, and ended at 1.228. With one cut-off of 90 s they ended at 2.004. `trust` read 1, and both runs exited 0.

Unless stated, figures are final held-out losses from `benchmarks.quality.run`, one seed each. A percentage in brackets is
the largest rise above an earlier evaluation, of 36 on 4,096 frames.

## The transport penalty

Only the bias cancels the penalty, so the two form a loop with the feedback's delay. In one process, after 14,000 steps
at a delay of 200, a prototype ended at 1.838 with it, 1.512 with a sixth of it, and 1.394 without it. It is removed. Fading it out
would keep 1 to 4% in short runs, and needs a schedule and a published scalar; a wider head gains more
([learning-large-steps.md](learning-large-steps.md)).

## The weight of a late correction

Where the head's loss is flat, the bias is gradient descent with a delay of d steps, which is stable only while the rate times
the curvature times d is small. So a correction must lose weight as 1 / d. The question is from which delay on.

**First choice, wrong:** `100 / (100 + d)`. It is stable, but at an ordinary delay of 50 to 100 steps it leaves a third to a half
of the head's error uncorrected for good. 8 stages of width 32, 12,000 steps of 256 rows, delays of 89 steps at the first stage
down to 17:

| Weight | Filter, in delays | Depth | Pendulum |
|---|---|---|---|
| `100 / (100 + d)` | 4 | 0.384 | 0.367 (3%) |
| ... with d times the schedule's decay factor | 4 | 0.375 | 0.380 (11%) |
| `1 / sqrt(1 + (d / 100)^2)`, with that factor | 4; 8 | 0.366; 0.370 | 0.361 (5%); 0.338 |
| Nearly `min(1, 100 / d)` | 4 | 0.360 | 0.375 (11%) |
| ... with that factor | 4 | 0.358 | 0.374 (9%) |
| ... with that factor | **6** | **0.359** | **0.330** (6%) |
| ... with that factor | 8 | 0.365 | 0.327 (2%) |

A slower filter removes the oscillation without changing the fixed point, and a lower weight changes it. The decay factor
gained nothing, and was dropped. Three times the direct term did not damp the loop (0.364 and 0.388 against 0.366 and 0.361).

With the filter of 6 delays, the full weight can last longer:

| Run, 8 stages | `min(1, 100 / d)` | **`min(1, 250 / d)`** |
|---|---|---|
| 12,000 steps, delays of 215 down to 35: depth, pendulum | 0.422, 0.384 | 0.401, 0.349 |
| 50,000 steps of 128 rows: depth at 500, pendulum at 300 | 0.422, 0.363 (4%) | 0.366, 0.299 (4%) |
| The same: depth at 1,500 | 0.491 | 0.474 |

Larger constants were not tried at these delays. With no limit, one run in three of a simulation had diverged at 500 steps.

## A rate that falls with the lead

The synthetic part of the rate is divided by `sqrt(1 + lead / L)`, where the lead is the age of the newest true gradient.
A simulation with cut-offs suggested L = 100. But that is a quarter of the rate at a steady delay of 1,500, and true gradients
then did worse than none: 1.321 against 1.301 on the generator (5 stages of width 64, 50,000 steps of 2,560 rows, the first
weight; 1.184 and 1.272 at delays of 80 and 500).

| 8 stages, 50,000 steps of 128 rows | L = 100 | **L = 300** | True gradients ignored |
|---|---|---|---|
| Depth at 1,500 | 0.474 | 0.449 | 0.465 |
| Pendulum at 1,500 | 0.443 | 0.430 | 0.481 |
| Pendulum at 300 | 0.299 | 0.305 | 0.481 |

`docs/learning.md` has the final rule's long runs. None was made at 25,600 rows a step.

## What was counted for a batch

A stash recorded whether its batch had an interim gradient. After a kill the stash was gone, so the true gradient was counted
as a first one, and the second filter awaited 9 batches for ever. The leader's ledgers now give the counts (`Arrival`). If k of
the A awaiting batches arrive, k / A of the second pool is corrected, and all of it when k = A, so no error outlives a backlog.

A replayed batch runs with weights that are g steps newer than its estimate. The replays of a backlog share nearly the same
weights, so their errors add up. Each gets the weight `min(1, 20 / g)`. The prototype recognized a replay by its missing
sketch, which a shed batch lacks too. This weight's own gain was not measured again.

## Shed batches

A shed batch has no synthetic gradient, and the ledgers do not record that.

- *Count it with an estimate of zero:* its whole late gradient would reach the weights through the bias at the full rate. Not run.
- *A second sum of feedback for shed batches:* twice the bytes, and wrong after a replay. Not run.
- **Chosen:** one scalar, the shed share of the pooled rows. Only the rest of each arrival becomes a correction, and a step
  releases the bias in proportion to its unshed rows. A perfect head then builds up no bias under any mix.

## Judging a run by its own best

The divergence detector waits for a rise of a half. `loss_excess` uses its blocks and a tenth of its margin: each of the last four
medians of 32 steps must exceed the lowest 90th percentile of any block by 5% or more. The percentile makes the margin grow with
the noise. A constant loss with log-normal noise of 1, 10 and 50% gave no excess in 30,000 steps.
