# What lag costs: lost time and the trace

## Problem

`status` named a lagging stage, but not what lag had cost or which machine to replace, and nothing showed why five slow
hosts of 120 cost 56% of the goodput. Lost time needs a lag-free rate, a clock that spans outages, and a culprit. It must
not depend on a client, add a message or a store request, or grow with the machines that come and go.

## Options for lost time

| Option | Verdict |
|---|---|
| A monitor integrates the status | A cluster's job has no monitor unless the user runs one. Not built. |
| One leader reads all commit records and charges each interval | 150 kB and 24 ms for each poll at 48 x 20, on a thread that makes steps. Not built. |
| The culprit passes along the chain, like `has_low_disk` | Two heartbeats for each hop, while lag moves every 2 s. Not built. |
| The rate from a model of pass times | With 20 replicas a step is bound by latency, and followers are 10 to 16% busy. Not built. |
| Wall clocks for the gap between two leaders | It compares machines' clocks, and a resume must say whether the stop was intended. Not built. |
| **Each leader records seconds and batches for each of its stage's faults, and clients apply the rate** | Chosen. The charges are linear, so a better rate corrects the past. The job clock spreads through the existing polls, and stands still while no leader runs. |

The stages' charges overlap: under moving lag they summed to 14.7 s where the chain lost 7.2 s. So the last stage gives the
total, and the charges only divide it. Outages come first, since overlapping charges of lag would otherwise dilute them.

## The lag-free rate

Seconds lost in the simulator, with passes of 20 ms. The first three estimators were measured on slightly earlier runs.

| Estimator | 4 x 3, slow follower; truth 8.3 | 6 x 1, heavy-tailed; about 8 | 6 x 1, slow stage; 13.3 | 6 x 1, slow hosts throughout; about 12 |
|---|---|---|---|---|
| The median batch's rate, over all of the last stage's intervals | 2.7 | 8.1 | 13.5 | 12.4 |
| The fastest intervals, as long together as the time without a fault | 8.3 | 12.6 | 13.5 | 15.5 |
| The highest mean of a stage outside its own faults | 8.0 | 8.1 | 18.5 | 12.4 |
| The median batch's rate outside the faults of the stage with the most lag | 8.3 | 8.0 | 13.6 | 19.9 |
| **The same, with weights of sqrt(seconds x batches), and at most each stage's 90th percentile** | 8.3 | 7.7 | 13.3 | 12.4 |

The wrong guess was that a fast interval is a lag-free one. A chain that drains a backlog runs at up to twice its steady
rate, and after an outage of 10 s those were most of a short job's batches: the figure was 10.2 s where the truth was 1.4.
The limit by the slowest stage did not cure that case, as all stages sped up. The weights did.

## Error

The truth is the time minus what the same steps take in a run without faults. Schedules are those of `benchmarks.schedules`,
for 20 s after 18 s and before 5 s without lag. Kills hit two leaders and one replica, each for 3 s. One seed.

| Case | 6 x 1: truth | lag, failure, other | 4 x 3: truth | lag, failure, other |
|---|---|---|---|---|
| `none` | 0 | 0, 0, 0.1 | 0 | 0, 0, 0 |
| `none`, passes vary by 90% | 0 | 0, 0, 2.7 | 0 | 0, 0, 1.0 |
| `moving` | 7.4 | 7.5, 0, 0 | 6.4 | 5.9, 0, 0 |
| `mild` | 5.1 | 0, 0, 5.1 | 4.9 | 0.2, 0, 4.6 |
| `heavy_tailed` | 7.9 | 7.7, 0, 0 | 7.4 | 7.1, 0, 0 |
| `slow_stage` | 13.4 | 13.1, 0, 0.2 | 4.4 | 3.9, 0, 0.3 |
| `slow_hosts` | 11.2 | 11.1, 0, 0 | 8.7 | 8.6, 0, 0 |
| `slow_leader`; `slow_follower` | | | 8.3; 8.4 | 8.3, 0, 0 for both |
| Kills | 8.3 | 0, 8.5, 0 | 3.8 | 0, 3.8, 0 |
| Power losses | 8.5 | 0, 8.6, 0 | 4.8 | 0, 4.8, 0 |
| A stage frozen for 10 s | 10.7 | 0.5, 10.0, 0.3 | 13.1 | 2.9, 10.0, 0.1 |
| `moving` for 30 s of 33 | 10.6 | 10.7, 0, 0 | 9.9 | 7.7, 0, 0 |
| `slow_stage` for 30 s of 33 | 20.0 | 20.0, 0, 0 | 5.8 | 3.1, 0, 0 |
| `slow_hosts` for 30 s of 33 | 11.9 | 12.4, 0, 0 | 10.3 | 3.7, 0, 0 |

Real workers ran for 30 s, with 12 s of `benchmarks.lag` signals, on two cores of a machine with four runnable processes for each
core. The rate of consecutive lag-free periods differed by up to 2.2 times, so the reference, which uses the mean of the periods before
and after the lag, is itself uncertain by seconds. This needs repeating on a quiet machine.

| Case | Batches a second before; after | Reference | Lag, failure |
|---|---|---|---|
| 2 x 1, no lag | 136; 174 | 0.0 | 0, 0 |
| 2 x 1, no lag injected, but other programs halved the rate | 127; 57 | 1.6 | 9.9, 0 (before the last change of the weights) |
| 3 x 2, no lag | 212; 226 | 1.0 | 2.2, 0 |
| 2 x 1, `slow_stage` | 179; 250 | 9.8 | 11.0, 0; 10.1 at the slow stage |
| 2 x 1, `moving` | 146; 113 | 3.6 | 8.5, 0 |
| 3 x 2, two kills | 83; 120 | 2.2 | 0.5, 1.6 |
| 3 x 2, two workers frozen for 6 s | 255; 209 | 4.9 | 8.4, 2.0 |

Counting every slowdown of 1.4 at once attributed `mild` correctly, but gave 2.3 to 5.0 s of lag in three real runs without
any. A slowdown must therefore last. A stage that cannot commit was first charged with a failure, which blamed healthy
machines for a frozen neighbour's disk; such time is now `other`.

Open: a job that always has a slow host never shows its lag-free rate. The trace's waits could give each stage's time
for a step without waiting for others, whose greatest is that rate.

## Faults that overlap

Bug 881. Simulated chains of 4 stages with passes of 20 ms, one seed; seconds of lag and of failures. Stage 1 or 2 is first 4 times slower for 15 or 20 s.

| Then | Shape | Truth | Before | Outages share the stall | And replays are left out |
|---|---|---|---|---|---|
| Stage 2 frozen for 10 s, later stages 0 and 1 together | 4 x 1 | 13.3, 20.9 | 0, 34.0 | 12.8, 21.2 | 12.8, 21.2 |
| | 4 x 1, standbys | 3.7, 13.9 | 0, 17.4 | 3.8, 13.6 | 3.8, 13.6 |
| | 4 x 2, standbys | 5.6, 16.5 | 0, 21.3 | 6.5, 14.7 | 6.5, 14.7 |
| Stages 1 and 3 lose power for 8 s | 4 x 1 | 9.8, 8.5 | 0, 18.3 | 0.3, 18.1 | 9.5, 8.8 |
| | 4 x 2, standbys | 5.4, 6.3 | 0, 11.3 | 5.3, 6.0 | 5.3, 6.0 |
| Two freezes of 5.3 s that overlap by half | 4 x 1 | 9.8, 5.9 | 0, 15.8 | 5.2, 10.6 | 7.7, 8.1 |

In the last row the chain stalls for 8 s and then catches up by 1.8 s, which the truth credits to the failure and the report to the lag.

The stall is the last stage's time outside its lag and outside its intervals of at least half the rate under lag. Two options were rejected:

- Each stage's recent outages as intervals of the job clock, whose union is exact. That enlarges every heartbeat, and a bounded list forgets old overlaps.
- The stall as the only limit, without one stage's own claim. It needs no change of the leaders and gave 9.7 and 8.6 for the power loss. But on an overloaded machine the
  last stage always shows lag, which absorbs short stalls: a real 12 s freeze that standbys took over was charged 0 s instead of 4 to 9.

On real workers, 6 x 1 with passes that sleep, the first replay of a recording gave 32 s of failures for a true 52. The last stage had been charged a whole 20 s wait as lag, which the simulator had never shown.

## The trace

| Choice | Reason |
|---|---|
| Three exchanges (clock, start, fetch), and no link in between | A link closes after a failure timeout of silence, which would lose the events of exactly the frozen worker. |
| Jobs carry a label, and waits, roles and commits are polled after each turn | The protocol gets no tracing calls, and the simulator ignores the label. |
| Transfers and requests are async events | Perfetto requires the complete events of a track to nest. |
| Flow events lie in the middle of their pass | At its start, they could bind to the previous slice. |

Perfetto 52 imported a trace of 3 x 2 workers with 4,095 events and 451 arrows, and no import error. It does not order the track
groups by `process_sort_index`.

## What the later bug fixes cost at 24 x 1

The fixes from 90424676 to 90d1e309 were timed together, alternately, with seeds 43 to 46 on one quiet machine. All runs passed the audit.

| Moving lag | Seconds to 0.23 | Seconds for all frames | Slowest 1% of steps, ms |
|---|---|---|---|
| 90424676 | 25.1, 24.3, 23.0, 24.1 | 25.3, 24.9, 23.4, 25.0 | 34, 32, 28, 42 |
| 90d1e309 | 26.9, 25.5, 24.1, 23.9 | 27.7, 25.8, 24.7, 24.7 | 40, 40, 36, 36 |

They take 4% longer on average, from 1% less to 9% more, and no single fix was isolated. The candidates are the sampling of links (990), the table of holders (720) and the choice of holders (981, 1440).
Where release 0.4.0 reaches the target under lag, it is now 6 to 14% sooner ([performance.md](../docs/performance.md#current-figures), at c3b10c41 and c594f12d).

Before these fixes, seeds 31 to 35 gave the following. The host withheld processor time during the first three.

| `24x1` | Median seconds to the target | Seconds for all frames | Final loss |
| --- | --- | --- | --- |
| Kinetic, no lag | 20.8 | 23.2, 21.2, 23.0, 20.1, 20.1 | 0.216, 0.219, 0.224, 0.217, 0.219 |
| Kinetic, moving lag by signals | 23.9 | 27.9, 41.8, 24.0, 23.7, 23.5 | 0.224, 0.225, 0.229, 0.225, 0.221 |
| Release 0.4.0, no lag | 20.4 | 26.1, 21.3, 20.7, 19.5, 19.5 | 0.2303, 0.226, 0.224, 0.223, 0.227 |
| Release 0.4.0, moving lag | Not reached | 26.8, 28.0, 32.3, 23.8, 22.6 | 0.229, 0.232, 0.231, 0.233, 0.237 |

The run of 41.8 s had a gap of 3 s between steps. The host withheld 93 processor-seconds during that seed, against at most 59 during the others.
