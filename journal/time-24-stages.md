# Where the time of 24 x 1 goes

**Problem.** The headline job took 22 s without lag and 42 s under moving lag, although one slow stage has only 3% of its capacity.

Figures are from 32 AMD EPYC vCPUs (Zen 3), with 24 for the workers, on the tuning rows. Shares are from 6 s of `kinetic trace`, which costs about 12%
of the rate, and from `/proc`. Lag episodes are from every leader's step times and the workers' logs. Every run passed the audit.

## Without lag

**The limit.** A middle stage makes 34.5 million multiply-adds a step, which take 1.06 ms at the 65 GFLOP/s that a core reaches beside busy neighbours.
The stages work in parallel, so 4,785 steps (4.9M frames) need 5.1 s. A boundary carries 31 MB/s, which is no limit.

| | Before (545ff94) | After |
|---|---|---|
| Mean step over the limit | 4.3 ms, 4.0 times | 4.0 ms, 3.8 times |
| Median step; mean of the slowest 1% | 3.6; 19 ms | 3.5; 17 ms |
| First step: half of the stages, 90%, all | 0.21, 0.25, 0.26 s | |
| Last step, before the end of the run: half, 90%, all | 0.02, 0.01, 0 s | |
| A commit; a swap of its record. Both run beside the passes. | 81; 24 ms | 49; 10 ms |

| Share of the time, after | First stage | Middle stages | Last stage |
|---|---|---|---|
| Forward pass with the head; at the first stage also the read | 37% | 24% | 18% |
| Late backward pass | 12% | 12% | |
| Optimizer and sums | 11% | 11% | 7% |
| Protocol, messages and timers in Python | 26% | 27% | 29% |
| System calls, mostly sends and polls | 6% | 8% | 6% |
| Idle | 8% | 18% | 40% |
| ... and the threads of the disk and the store, in parallel | 4% | 4% | 2% |

Between passes, a middle stage lacks input for 41% of the time, credit of the window for 5% and its own weights for 3%. **There is no tail:** the first stage
sets the rate, and all others follow it within a round trip of 0.1 s. What stands in the way is a flat profile: in 11,500 samples, no Python function had over 2%.
A faster first stage would gain at most 10%, and would then fill the queues, which costs as much in loss (see the window below).

## Under moving lag

The slow process's control thread gets 11% of a core, not 25%: its 21 threads use another 30% just to stop and to continue. The lag-free rate was 240 to 265 steps a second.

| Part of an episode of 2 s | Before | Cause | After |
|---|---|---|---|
| Verdict | 80 to 330 ms; 3 of about 70 never came | That 30% counted as progress, so the stall measured 42 to 64% | Mostly 30 to 40 ms |
| Verdict to the standby's first step | 40 to 100 ms | One or two turns of the slow process, and a swap | 35 to 80 ms |
| Steps a second on standbys, usually | 130 to 175 | A host that was 85% busy led the stage | 220 to 250 |
| ... in about a quarter of the episodes | 80 to 100 | An acknowledgement waited for the tick | None |
| Return of the stage | One pause of 16 to 19 ms | | |
| Loss at equal frames | 0 to 3% higher | Queues before the bottleneck delay true gradients | 2 to 4% higher |
| The first episode | No step for 0.4 s | The standbys are still being built | The same |

## Each change

Seconds and final loss for 2.5M frames, seeds 10 and 11 where there are two. Each row adds to those above. Equal runs differ by about 5% in time and 1.5% in loss.

| Change | No lag | Moving lag |
|---|---|---|
| Before | 10.3, 0.324 | 15.9, 0.325 |
| Replicas that skip steps get their acknowledgements at once | | 15.8, 0.329; 16.4, 0.322. No episode ran at 80 steps a second. |
| Other threads explain a gap of over 4 ms only if they fill two thirds of it | 10.1, 0.320 | 14.5, 0.327; 15.1, 0.322 |
| Half a replica of other standbys' work does not lower an offer, so the last stage's host leads | 10.4, 0.318 | 12.8, 0.333; 12.3, 0.339. Repeated: 14.0; 12.8 |
| A dense pass releases the interpreter lock | 9.2, 0.319 | 11.7, 0.334; 11.1, 0.334 |

**The window.** The last stage's host is now the bottleneck under lag, so every queue before it fills. The first stage led the last by 36 steps instead of 21, and the
loss rose in proportion. A window of 2 steps takes that back. Pairs of 4M frames, on a host that lost 1 to 3 cores to other tenants:

| Window | No lag: seconds | Loss | Moving lag: seconds | Loss |
|---|---|---|---|---|
| 3 | 15.5 (quiet), 19.8, 20.2 | 0.252, 0.252, 0.253 | 28.6, 27.4, 26.5 | 0.265, 0.267, 0.259 |
| **2** | 18.0, 19.7, 19.4 | 0.242, 0.244, 0.237 | 41.0, 29.0, 27.9 | 0.253, 0.251, 0.243 |

On quiet hosts it costs about 5% of the rate, and saves 10 to 15% of the frames. It applies only to the built-in model with at least 8 sole replicas: other
models' batches vary more in time, and were not measured.

## A bug that the trace of 6 x 4 showed

Its workers were 40% busy, and in one stage a single replica ran 46% of the time in forward passes against 2 to 7% for the others. Since 79aa30b the clock of brief passes
advanced only after the replica had read it, so capacities ranged from 100 to 480,000 batches a second. The simulator has its own clock, and could not show it.

| Seconds without lag | Before | After |
|---|---|---|
| 6 x 4, 2.5M frames | 9.1, 8.4 | 5.3 |
| 12 x 2, 1.5M frames | 7.5 | 5.4 |
| 24 x 1, 2.5M frames; under moving lag | 10.5; 11.7, 11.5 | 10.2; 11.8, 11.3, and 16.6 on another host |

## What failed

| Option | Result |
|---|---|
| The last stage's host takes the whole stage, as in the prototype | 185 to 190 steps a second at 94% busy. The protocol costs a second stage as much as its passes. |
| Standbys start the next step with old weights | 13.8 and 12.7 s against 12.8 and 12.3. The hosts wait for the processor, not for weights. |
| The leading host takes a quarter of the batches instead of half | 16.2 and 14.6 s against 14.0 and 12.8 |
| A lead limit of 2 steps for each later stage, plus 5 | No lower loss, and 13.1 and 14.6 s |
| A lead limit of 42 or 44 instead of 51 | 1 to 2% less loss, against the window's 4% |
| A handover without the wait for its estimated cost | No change: that wait is below the 30 ms of the verdict |
| The rule on other threads without the 4 ms | 17 verdicts for 7 episodes, against 9. [An earlier attempt](lag-verdict.md#wrong-guesses) failed like that. |
| A window of 2 before the receivers' acknowledgements were fixed too | 24 and 26 s under lag: a sender that alternates between receivers also waited for ticks |
| A commit every 2 s; no standbys | 6% and 8% faster without lag, before the pass released the lock. The defaults stay. |

**Wrong guesses.** We took the slow verdicts for the allowance for noisy hosts, which measured 0. And we expected the host that does double work to be the largest term; it was the choice of that host.

## Result and open points

[The reported runs](../docs/performance.md#current-figures) reach the target 1.49 times as soon as release 0.3.1 without lag. Moving lag takes 1.36 times that, against an aim of 1.3,
and is 2.0 times as fast as data parallel, against an aim of 6. Data parallel takes only 3 times as long under that lag, so even free lag would give 2.8.

- The suite's 5.3M frames were chosen on the tuning rows, where 5.0M ended at 0.228 and 0.232 under moving lag. One of three reported seeds then missed the target.
- Under heavy-tailed lag, two seeds missed it at 5.3M and at 5.9M frames. The cause was not traced.
- At 20 times slower, a process's threads use all its time slices, and its verdict took 0.6 s.
- Under lag, hosts that lose 1 to 3 of 32 cores give about as many false verdicts as true ones.
