# What lag cost on 960 machines

## Problem

The 48 x 20 run made 3,630 microbatches a second under 4x lag that moved every 30 s. Its rate between moves also fell from 6,800
to 5,100 in the third minute, for good. Both were diagnosed from its timeline and in the simulator. **The run was not repeated.**

## The fall to 5,100

The difference between neighbouring stages' saved steps shows the bottleneck: every window before it is full. From second 146 on
that was the last stage, whose lead changed as it passed step 2,000.

| The last stage's step | Steps by which stage 46 led it, mean |
|---|---|
| Below 1,997 | -0.7 |
| 1,980 to 1,999; 2,000 to 2,019; 2,020 to 2,039; 2,040 to 2,059 | -0.4; 0.4; 1.2; 2.6 |
| From 1,997 on | 2.2 |

Near K, a stage stops overlapping its passes with the reduction. The last stage gets no feedback, so its staleness is its step,
and it stopped at K - 3 in every job with several replicas. A simulated 2 x 3 with K = 300 fell from 228 to 151 steps in 4 s;
with the fix it stays within 10%.

Wrong guesses: a leader or relay left on a slow machine, the broker's load on the last stage, and a timer, since 16 steps a second
are two a tick. Short reproductions never reached K.

## A move of the lag

In the record, a move cost 10 to 14 s of 30: 3 s of inertia, slow seconds after the guests had arrived, and two handovers that each
restarted about 100,000 attempts.

Simulated 8 x 9 with 27 batches a step, passes of 8 to 16 ms, and three lags of 15 s; two seeds. Each row includes those above it.
The lag-free rate is about 360 batches a second.

| Change | Batches a second | Repeated forward passes |
|---|---|---|
| 128208e | 191, 208 | 3,900, 4,500 |
| Feedback without confirmations, and [the new lag verdict](lag-detection.md) | 217, 213 | 4,700, 3,800 |
| Pending sums are sent again | 230, 212 | About 0 |
| Batches wait for a link that is being opened | 260, 270 | About 0 |
| No inertia after a long lag | **298, 295** | About 0 |
| Not kept: hand over to a guest after one commit period | 285, 298 | About 0 |

At 8 x 20 with 40 batches a step and three lags of 30 s, one seed, the rate rose from 594 to 674. At 6 x 4 with lags of 2 s, waiting for
links took the share of the lag-free rate from 51% to 61%, and the early handover took it back to 52%. Handling a message takes no
time in the simulator, so it understates both a slow leader's cost and that of new TLS links. The early handover lost on real workers too.

**Substitutes.** A sender gave a batch to a substitute if its receiver's link was not ready, and used the receiver's credit. When guests
joined, the whole backlog therefore went to the slow replicas: an inbox grew from 18 to 80 batches, which took 5 s. A batch now waits up
to a heartbeat for a first dial. That bug may be why [lending at once](step-speed.md#lag-at-20-replicas) halved the rate on real machines.
Since that is unverified, the inertia stays for lag that follows a brief one.

**Handovers.** A new term discarded all open and queued sums, and each of their batches ran again through the whole chain.

| Option | Verdict |
|---|---|
| Drain the stage before the handover | Not built. It needs acknowledgements from followers and relays, and a timeout for stragglers. |
| The old leader forwards its queue | Not built. Relays and subscriptions would outlive their term. |
| Replicas keep each sum until it is counted | Chosen. Only the contributor changes, and it also covers a lost link, a dead relay, and the other parts of a relay's refused sum. A replica holds each sum until the next weights or sync. |

A replay of a real run under lag, with 16,139 steps and 3 changes of term, gave 16 of 16 bit-identical version files.
