# Rates on one machine, and the cost of lag at 24 x 1

**Problem.** With the 3-step window, single replicas were slower than in both earlier releases, and only 70% busy. All figures are
single runs on 32 Zen 3 vCPUs. The same code differed by 15% or more between machines, so compare only within a table.

## Turns

Default settings, 1M generated frames, as thousand frames a second and final loss:

| Engine | 12 x 1 | 24 x 1 | 6 x 4 | 3 x 8 |
|---|---|---|---|---|
| 0.2.0 | 115, 1.670 | 102, 1.597 | 202, 1.773 | 212, 1.920 |
| 480e38d | 98, 1.561 | 93, 1.528 | 141, 1.627 | 135, 1.769 |
| Window of 3 steps, turns of 8 ms | 88, 1.554 | 77, 1.529 | 172, 1.641 | 197, 1.812 |
| Window of 16 | 121, 1.606 | 94, 1.574 | | |
| Window of 6, turns of 2 ms | 103, 1.562 | 85, 1.519 | | |
| **Window of 3, a poll after every pass** | 124, 1.548 | 84, 1.513 | | |

A turn held back batches and credit for about as long as the window lasts. A wider window regains the rate and loses it in gradient
delay. We removed the turn, which replicated stages never had.

## The other levers

The depth task at 24 x 1, width 32, 3M frames in steps of 1,024. Each row changes one thing in the chosen engine.

| Lag | Change | Thousand frames/s | Loss | Median round trip, s |
|---|---|---|---|---|
| None | | 177 | 0.348 | 0.26 |
| None | A commit every 0.1 s instead of 0.5 s | 151 | 0.341 | 0.26 |
| None | OpenBLAS instead of the AVX2 tile | 176 | 0.337 | 0.22 |
| None | Window of 2 | 187 | 0.336 | 0.18 |
| None | Window of 6 with turns of 8 ms | 204 | 0.388 | 0.51 |
| Signals | | 104 | 0.371 | 3.2 |
| Signals | The window never opens | 58 | 0.340 | 0.8 |
| Signals | No shedding | 90 | 0.372 | 4.5 |
| Signals | Turns of 30 ms at the lagging stage | 99 | 0.365 | 2.9 |
| Contention | | 112 | 0.355 | 1.9 |

- **Commits.** The longer period also gave 85 against 76 with default settings, at the same loss. The tick stays at 50 ms.
- **Detection is not the limit.** The window opened 0.10 s after the onset and closed 0.08 s after the end. Shedding began after
  0.12 s, covered 95% of the lag, and raised the lagging stage's forward passes from 27 to 57 a second.
- **Wrong guess: the AVX2 tile.** Zen 3 code on a Zen 4 core saved 17 to 22% of the passes' time. The real Zen 3 run showed nothing.
- **A window of 2** may be better; the difference is within the noise.
- **Not built: deferred weight gradients.** We estimated 15% for the lagging stage's rate, at the price of a second recomputation.
- **A busy host** that withheld about a sixth of the vCPUs' time cut the lag-free rate to 111 to 141 with a window of 3, against 191 with
  one of 16. A small window does not absorb short stalls.

## The final engine against 0.2.0

The `shapes` suite, one alternating pair each. 480e38d was not run beside it.

| Shape | Thousand frames/s: 0.2.0; final | Final loss | Seconds to 0.2.0's final loss |
|---|---|---|---|
| 12 x 1 | 107; 88 | 1.642; 1.536 | 9.4; 8.4 |
| 24 x 1 | 85; 87 | 1.562; 1.509 | 11.8; 9.8 |
| 6 x 4 | 173; 183 | 1.762; 1.637 | 5.8; 3.5 |
| 3 x 8 | 189; 181 | 1.919; 1.812 | 5.3; 3.6 |

Earlier pairs gave 87 and 85 at 24 x 1, and 182 and 167 at 6 x 4. The result at 12 x 1 contradicts the first table, and is unexplained.

## Tuning for a target of 0.23

Seed 10 and the tuning shards. Six stages reached 0.260 at best on 22M frames (6 settings), so the target was fixed at 0.23.

| System, runs | Frames a step, million frames | Best loss | Its rate and weight decay |
|---|---|---|---|
| Kinetic in one process at a delay of 36 steps, 12 | 512, 5.6 | 0.228 | 0.0025, 0.1 |
| | 1,024, 7.2 | 0.225 | 0.002, 0.3 |
| Synchronous, 38 | 2,048, 6.5 | 0.222 | 0.005, 0.15, with look-ahead 1 |
| | 4,096, 8 | 0.223 | 0.007, 0.2 |
| | 8,192, 10 | 0.224 | 0.012, 0.3 |
| | 16,384, 15 | 0.221 | 0.012, 0.3 |
| | 32,768, 22 | 0.239 | 0.02, 0.3 |

Pipeline rates as (step, message): without lag (8,192, 1,024) 70, (16,384, 1,024) 142, (16,384, 2,048) 102; with lag (8,192, 1,024) 52,
(8,192, 2,048) 48, (16,384, 2,048) 66, (16,384, 4,096) 88. Steps of 32,768 were not timed, and with a larger budget might be sooner.

**Wrong guesses.**

- We expected a lower target to widen the lead. It lets the peers use steps four times as large, which more than doubled their rates.
  Kinetic's lagged rate rose from [61](benchmark-results-480e38d.md) to 116, and the ratio only from 1.7 to 1.8.
- The one-process harness was optimistic. On 8.5M frames the workers ended at 0.234, 0.232 and 0.219, in 44, 50 and 42 s, so the lag-free
  budget became 9.3M. At 6 x 4 it predicted 0.246, and the workers reached 0.278.

## The frame budget with whitening

The learning rate decays over the budget, so a budget that is too large delays the target. At 8M frames without lag, the whitened rule took 37 to 41 s
against 0.3.1's 33 to 35, although it ended at 0.185 instead of 0.218. On the tuning rows, single runs:

| Rule | Frames: final loss |
| --- | --- |
| Whitened | 4M: 0.257; 4.5M: 0.238; 5M: 0.225; 5.5M: 0.215 |
| 0.3.1 | 6.5M: 0.227; 7M: 0.225; 7.5M: 0.220 |

So the budgets are 5.3M and 7M. The earlier figure of 214 s (196 to 228) for 0.3.1 under moving lag had the 11.5M that 0.3.0 needed (84 s); with 7M it takes about 150.
The budget of the run under contention was set to 5.3M without a run.
