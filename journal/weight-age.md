# Gradients from weights that are one step old

**Problem.** With several replicas, a replica starts its next batch before the leader has stepped. On speech, 6 x 1 ended
at 0.79 and 6 x 4 at 0.90 on the same frames and steps. The earlier rate tables hid this, because each shape had its own
frame count. At the first stage of a 3 x 3 run, 36, 13, 30, 17 and 4% of the contributions were 0, 1, 2, 3 and more steps
old.

## In one process

6 stages, 586 steps of 1,024 frames, one seed, rate 0.003, betas (0.9, 0.999) unless stated. Look-ahead k publishes
`w + k * (w - previous w)`.

| Weights' age | Change | Held-out loss |
|---|---|---|
| 0 | none; k = 1; k = 2 | 0.942; 0.914; 0.928 |
| 0 | 400 steps instead of 586, for scale | 1.060 |
| 1 | none | 1.422 |
| 1 | only in the heads; only in the stages | 1.038; 1.299 |
| 1 | only at the first stage; everywhere else | 1.383; 0.981 |
| 1 | rate 0.001; 0.008 | 1.496; 1.501 |
| 1 | k = 1, 2, 3, 5 | 1.129, 1.086, 1.112, 1.169 |
| 1 | k = 1, 2, 3, 5 with beta1 0.97 | 1.136, 1.045, 1.010, 1.019 |
| 1 | k = 2 and a second difference of weight 1, 2, 4 | 1.044, 1.047, 1.118 |
| 1 | k = 4, 8 with beta1 0.99 and rate 0.006 | 1.337, 1.105 |
| 1; 0 | k = 3, betas (0.95, 0.99), rate 0.005 | 0.993; 0.895 |
| 2 | k = 4, beta1 0.97 | 1.214 |

Wrong guesses: a lower rate or less momentum would help, and the heads, with three times the rate, were the cause. It is
the first stage, whose 440 features are strongly correlated. For momentum 0.9 on a quadratic, one step of delay lowers the
largest stable curvature about 38 times, and Adam then normalises the oscillation instead of the signal. Look-ahead damps
it, but no filter that we tried closed the gap, which is worth about 1.4 times the frames.

## On the engine

3 x 3, 1,536 frames a step, 1.2M frames, rate 0.005, on 10 cores of a busy machine. Single runs; repeats differ by 0.015.

| Change, cumulative | Frames/s | Loss | First stage's contributions of age 0 |
|---|---|---|---|
| none | 241,000 | 1.466 | 36% |
| k = 2 | 258,000 | 1.115 | 35% |
| poll the sockets after every pass instead of every 4 ms | 258,000 | 1.011 | 32% |
| k = 3, betas (0.95, 0.99) | 271,000 | 0.958 | 33% |
| one pass a poll, forward first | 288,000 | 0.969 | 33% |
| wait up to 2, 5, 10 ms for the version that includes the contribution | 244,000, 258,000, 225,000 | 0.922, 0.902, 0.905 | 68, 98, 100% |
| wait 5 ms at every stage | 256,000 | 0.908 | 98% |
| one replica, for reference | 126,000 | 0.890 | 100% |

**Chosen:** k = 2 by default with replicas, and the wait at the first stage only. Later stages gained nothing from it, and
there it would make the pacer overestimate a saturated stage. The wait costs 10 to 20% of the rate: at 2 x 4, 252,000
frames/s and 0.973 with it against 314,000 and 1.12 without (two runs each).

- Waiting for any newer version does not work. A late replica finds one in its socket at once and stays one step behind
  for good. It must wait for the version that lists its own batch.
- A timeout of 2.5 passes (4 to 5 ms) expired so often that the wait was suspended for most of the run (loss 0.995). It is
  now two passes for each batch of the share, plus three.
- Suspending by the share of waits that time out failed in the simulator: beside a dead replica, one wait times out and
  the others succeed just before theirs, and the stage kept 66 to 69% of its rate. Suspension now goes by the waits' duration.

The 960-machine run had neither measure, and its loss spiked about every 90 s. This is a likely cause, and is not confirmed.
