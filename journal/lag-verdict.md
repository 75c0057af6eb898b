# One verdict on lag

## Problem

Five rules judged speed: the median of pass times, contention against the previous stage, the slow-leader rule, the thresholds of lending, and an outlier test
in `status`. All were sampled at ticks, so lag showed after a quarter of a second, and its end only once a batch had run. Standbys need tens of milliseconds, and a
verdict on a replica that has no batches. The [earlier rule](lag-detection.md) also took a pass that sleeps for contention, and a long clip for lag.

## Options

| Option | Verdict |
|---|---|
| Pass times alone | A dense pass is about a third of its process's time, so most stops miss it. An idle replica has no passes. Kept for GPUs, by size and without stalls. |
| Wall time against processor time, spinning while slow (the prototype) | It cannot see an idle process without spinning. Replaced by a timer of 4 ms, whose lateness is the stall. |
| That timer alone, also for the recovery | The scheduler wakes a sleeping process promptly even beside three busy ones, so it would look fast at once. It now polls for 30 ms, and stops at the first 10 ms lost. |
| A cap on each stall | The prototype missed a duty cycle of 100 ms that way. Instead the longest stall does not count towards a second condition, so two are needed. |
| Neighbours time the work that they have sent | They cannot tell a slow receiver from one that waits for a later stage without a further flag that changes at every step, and acknowledgements are delayed by design. A process that runs at all knows better. Not built; a stopped one is probed by its leader or followers. |
| The kernel's round-trip time | It includes delayed acknowledgements of up to 40 ms. Not built. An echo on existing links costs two small messages a tick. |
| Synthetic passes to test a slow GPU without batches | They would change buffers and random state. It gets real batches after a growing wait instead. |
| Send a replica's first capacity at once, for bug 582 | Of three failing runs in about 300 it fixed one, and tables made from one pass broke 2 of 400 seeds and three scripted tests. Removed. |

## Wrong guesses

- **A long average of contention** kept the previous slow stage in the reference. With two stages it rose to 2.3, and short duty cycles were missed. It now falls at once.
- **The threshold grew with the contention,** as the tolerated share already does. At 30 workers a core, a process that was 3 times slower than the others needed 32 s.
- **The median of one or two passes** was a reference. With passes that vary by 90%, that gave a false verdict (seed 631122). A reference now needs three, and the longest of the first five counts until there are 16.
- **Passes show lag on any stage.** On quiet cores, the built-in model's passes gave 44 to 53 false verdicts in each of four runs, and up to 149 terms. They occurred at 6 x 4, and at
  24 x 1 while a worker served two stages; caches are the suspected cause. Such a pass uses no device, so it no longer counts.
- **A process's own optimizer is no delay.** It shares the interpreter lock with the passes, and a host of several stages gave them away again. Its processor time is now subtracted.
- **A duty cycle of 75% measures 75%.** It measured 59 to 63% at 24 x 1, with 32 to 38% of processor time. The tolerated share was then 44%, and is now 37%.
- **The rest of that difference is noise.** Later the verdicts of a run measured a slowdown of 1.7 to 2.1, took 60 to 430 ms, and one never came. A worker has about 20 threads by then, and their
  processor time counted against the stall; we infer that each spends some to stop and continue. Letting other threads explain a delay only if they ran for half of it gave mostly verdicts within 40 ms, but also false ones, and [more time](standbys.md#hosts-that-take-turns). It was reverted.

## Measurements

Milliseconds from the start of 4x lag to the verdict, and from its end to the recovery, as median / longest. Each row is one run of `benchmarks.detection`, or of the headline job with moving lag.
All precede the last change of the tolerated share.

| Case | Lag | Found | Onset | Recovery |
|---|---|---|---|---|
| 24 x 1, 32 quiet cores | Contention | 5 of 5 | 39 / 56 | 43 / 51 |
| | Signals, period 2 ms | 5 of 5 | 254 / 352 | 8 / 13 |
| | Signals, 10 ms | 4 of 5 | 178 / 560 | 85 / 104 |
| | Signals, 100 ms | 5 of 5 | 178 / 182 | 82 / 187 |
| | 30 ms on every link | 5 of 5 | 117 / 145 | 28 / 41 |
| Headline job, 24 x 1 and a spare | Signals, 10 ms | 9 of 10 | 118 / 218 | 108 / 132 |
| Headline job, 6 x 4; first 14 replicas | Signals, 10 ms | 14 of 14 | 44 / 98 | 100 / 269 |
| PyTorch, 3 x 1, three loaded cores | Signals, 10 ms | 3 of 3 | 59 / 169 | 75 / 85 |
| | Contention | 3 of 3 | 118 / 126 | 85 / 602 |
| | Passes that sleep | 3 of 3 | 124 / 308 | 303 / 375 |
| Built-in model, 3 x 1, three loaded cores | Passes that sleep, which slows the process by under 2x | 0 of 3 | | |

Stalls gave 0 or 1 false verdict in each run of 16 to 41 s on quiet cores. With 12 workers on 4 cores there was none in 12 s, and signals on one of them were not found either.
With 8 workers on 2 cores of a machine at a load of 78 there were 4 in 40 s. The PyTorch job had 4 in 30 s.

## Lost time without a lag-free period

With standbys no stage runs ahead, so a job that always lags never shows its lag-free rate, and it reported almost no loss. A batch takes the work of the busiest worker plus that worker's waits. The work is
measured at stages without lag, and the waits in the lagging stage. Waits that lag itself causes make this a lower bound.

| Simulated, 24 s, seconds lost | 6 x 1: truth | before | now | 4 x 3: truth | before | now |
|---|---|---|---|---|---|---|
| `moving` | 6.1 | 0 | 4.7 | 7.6 | 0 | 5.8 |
| `heavy_tailed` | 6.9 | 2.3 | 5.6 | 6.4 | 2.9 | 6.2 |
| `slow_stage` | 6.8 | 0 | 6.1 | 5.0 | 0 | 5.0 |
| `slow_hosts` | 6.1 | 2.4 | 3.6 | 2.7 | 0 | 1.7 |
| `mild` | 6.6 | 0 | 5.0 | 5.7 | 0 | 3.3 |

The column "before" is from slightly earlier code, with truths of 5.8 to 6.4 and 2.4 to 8.9. On real workers the truth is the duration minus that of one run without lag. These runs still had the false verdicts above.

| Quiet cores, moving lag | Truth | Reported |
|---|---|---|
| 24 x 1 and a spare | 3.6 | 3.2 |
| 24 x 1, by signals; by contention | 14.1; 11.9 | 2.4; 2.0 |
| 6 x 4 | 16.0 | 10.2 |
| Without lag: 24 x 1; 6 x 4 | 0; 0 | 0.04; 3.0 |

Frequent handovers are waits, so the bound misses them. That part of bug 590 is open.

## The thresholds of release 0.4.0

F is the failure timeout.

| Evidence | Sees | The process is slow when | It is fast again after |
|---|---|---|---|
| Stalls: time in which it was runnable or stopped and did not run | Contention, throttling and SIGSTOP, also from its start and without batches | They take 37% of the time, and 8 ms more in at least two stalls. The share rises with the other stages' contention and with the job's workers per core. | 30 ms or its longest stall with under a quarter of that time lost, and 30 ms more in which it polls without sleeping |
| Passes on their own thread, without stalls and the optimizer's time, against the median of their kind and size | A slow GPU or data source | They take twice as long, and two passes more. One pass suffices after a heartbeat and four usual ones. A replica that is usually 3 times slower than its stage's others is compared with those. | About six passes below 1.5 times. Without passes it gets a trial after F / 2. |
| Round trips, to one peer of its zone at each tick | A slow network interface | Four in a row, to at least two peers, exceed twice those peers' own by 16 ms and four passes. | Four short ones |

A verdict that no further delay confirms doubles the threshold, which halves again in 30 s. A relapse doubles the wait for recovery, up to 16 times.
Where healthy processes lose 6 to 15% of their time, as on shared hardware, the stall test's limits rise to 60% and 32 ms.
