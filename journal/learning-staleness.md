# Staleness weighting and the bias's memory

**Problem.** In runs of few round trips the bias was useless: with 24 stages of width 64, 5,000 steps and delay 600,
speech reached 0.861 with it and 0.854 without. Early gradients describe a model that no longer exists 600 steps later,
while at step 30,000 the same delay hardly matters. The method is that of [learning-rule.md](learning-rule.md).

## Weights

Product code, 24 stages of width 32, 15,000 steps, delay 500, one seed:

| Weight | Depth | Speech |
|---|---|---|
| **relative:** (forward step / current step)^2 | **0.409** | 0.806 |
| constant | 0.427 | 0.805 |
| polynomial: (1 + delay / 500)^-0.25 | 0.424 | 0.817 |
| hinge: 1 up to 500 steps, half at 3,500 (equal to constant at this delay) | 0.427 | 0.805 |
| drift: 1 / (1 + (relative weight change / 0.5)^2) | 0.417 | 0.815 |

In screening, exponents 0, 2 and 5 of the relative weight gave 0.414, 0.415, 0.422 on the depth task at delay 400, and
0.519, 0.487, 0.502 at delay 1,500. On the short speech run, exponents 0, 1 and 3 gave 0.851, 0.844 and 0.834. Measured
drift captures the same effect but needs a second weight version and two more passes. The constants of the other three
forms were not tuned.

## Memory

Time constants of 0.25, 0.5, 1, 2 and 4 delays gave 0.506, 0.477, 0.447, 0.430 and 0.450. A floor of 100 steps improved
delay 5 from 0.351 to 0.335.

| Depth task, varying delay | Jump 10 to 2,000 | Wave up to 1,000 | Burst every 500 |
|---|---|---|---|
| **Time constant set by the newest feedback** | 0.398 | 0.444 | 0.394 |
| It grows while no feedback arrives | 0.399 | 0.441 | 0.553 |
| ... with the floor of 100 steps | 0.388 | 0.441 | 0.555 |
| ... and the bias held up by dividing by its total weight | 0.437 | 0.458 | 0.410 |
| It grows, and falls only slowly | 0.447 | 0.484 | 0.572 |

The growing time constant seemed natural and was briefly the default. With bursts it is wrong: a term enters with one
time constant and decays with a longer one, so it counts several times. Holding the bias through a gap is also worse,
probably because the late burst then adds the same gradients again.

## Feedback at a paused stage

Nothing decays without steps, so the total weight of the terms in the bias needs a limit. Product code, one seed:

| Limit | Burst every 500 | Wave up to 1,000 | Loss 40 steps after 500 steps' worth of feedback in a pause (2.19 before) |
|---|---|---|---|
| none | 0.387 | 0.439 | 2.34 |
| 1 | 0.420 | 0.452 | 2.23 |
| **1.6** | 0.387 | 0.437 | 2.24 |
