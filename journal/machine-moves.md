# Machine moves

Replaced by [lending](lending.md), and later by [elastic jobs](elastic-jobs.md).

## Problem

Buffers absorb lag that moves. With one stage's machines always 4x slower, 6 x 4 made about 25% of its lag-free goodput.

## Design

The first stage's leader samples the heads and announces one move at a time. The worker exits, and its supervisor restarts
it in the other stage with the same disk. To the protocol that is a death and an arrival, so it needs no new safety argument.
Handing the stashes over first was not built: later stages give first, and they hold few batches.

## What failed

| Attempt | Result |
|---|---|
| Move if it raises the slowest stage's capacity by 20% | One more of 20 replicas never does. On shared cores, noise moved one worker three times in a minute. Now the donor must stay 30% faster than the slowest stage, in 8 samples. |
| Moves alone | No gain: 55,000 to 75,000 frames/s before and after two fast workers had joined (4 x 4, a busy machine, one run). The slow replicas were still the primaries, and took every step's batches. |
| Slow replicas only pull | Still no gain, in the same run. Several of them held a batch of each step, a step closes without only one share, and the fast ones were 10% busy. |
| The slowdown of the last sample alone | A short pass that fitted into one time slice made a slow replica look fast. It is now an average. |
| **Slow replicas take turns once faster ones have moved in, and the leader hands over** | 34,000 to 46,000 frames/s before the moves, and 104,000 to 186,000 after, against 113,000 to 131,000 without lag (the same busy machine, one run). |

Slow replicas stand by only in a stage with more workers than `cluster.replicas`. Elsewhere, the first replica to recover from
moving lag would idle the others until each had been measured again.

Measurements on a quiet machine are in [performance.md](../docs/performance.md).
