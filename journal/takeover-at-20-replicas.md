# Lag at 10 and 20 replicas a stage

## Questions for separate machines

32 cores cannot run 120 workers at a core each, so a slowed worker gives its time to the others. The simulator, with a model of one-core machines, suggests
that overloaded hosts of standbys and a series of routing tables cost most. Only about 120 machines can show:

1. Which of the candidate changes raise the goodput of 6 x 20 and 12 x 10 under a slow stage and slow hosts, and where a takeover's time goes?
2. What do the kept changes gain against release 0.4.0, alternately on the same machines?

Only a chain of 48 stages with 10 replicas or more can then show the third, once the rate at 120 machines has clearly improved:

3. Where does the main job's time go, and in how many machine-seconds does it reach the loss of 0.072?

[time-48-stages.md](time-48-stages.md) answers the third. These remained afterwards, and need the same 120 machines:

4. Is the lag-free rate of 6 x 20 below 0.4.0's once the start is over, and if so since which change?
5. Do stages of width 768 still hand over in a loop after lag (bug 854)?
6. With a three-member etcd, do saves resume within 10 s under partial partitions and packet loss, and does an independent check of the record pass?

## The model

`OneCoreProcess` of `tests/simulation/busy_hosts.py` got costs for messages by size, a tunnel, handshakes with a pool, other tenants, and machines that differ by 1.8x. That script is not kept.
It reproduced the loss of about half the goodput, and showed each machine's use. With one slow stage in 12 x 10, the ten hosts of standbys were 77 to 99% busy and all others about 60%.

## Changes, all from 8 replicas on

| Change | Reason | Its own gain |
|---|---|---|
| **A host is lent whole:** it runs no batch of its own stage, and relays none | Hosts kept half of their own batches, and set the chain's rate | Model, lasting slow stage, steps a second: 26 to 35 and 32 of 39 at 12 x 10; 29 to 33 at 6 x 20 |
| **A quarter of the verdicts activate all standbys** | Each later verdict made another table, with other links | Machines, one interval: 6.0 steps a second without it, against 8.6 to 10.3 |
| A join costs one sync; no table that only lists fewer stalled replicas; the transfer precedes the waiting sums and the redirects | The successor made up to 8 tables before its first step | Model: 2 tables. Machines, one interval: 9.6 without, so **no measurable gain** |
| A standby that has replaced a stage leads ten times as long | The return is a second handover, and the next spell then needs none | Model: about 5 handovers in 10 s instead of 7, with the two rows above. Bug 1180 spoiled its interval on machines. |
| The window is 8 steps wider while a receiver is slow | Earlier stages must train on through a takeover | **None.** With 12 steps: 18.1 against 17.2 on one pool, and 8.6 to 10.3 against 10.3 on another. It is kept for the promise. |

The intervals are 12 s of moving lag in one running job of 6 x 20, with the change switched at run time. Such intervals differ by about 20%.
Without the window, all changes together gave these steps a second on the first pool, where both shapes made 25 to 26 without lag:

| | Off | On |
|---|---|---|
| 6 x 20, moving lag | 11.4 | 14.5 with cold connection pools, and 17.2 later |
| 6 x 20, lasting slow stage | 19.3 | 23.2 |
| 12 x 10, moving lag | 11.8 | 15.0 |
| 12 x 10, lasting slow stage | 19.9 | 22.4 |

[scaling.md](../docs/scaling.md#6-stages-x-20-replicas) has the comparison with 0.4.0, of 54d59590 with a draft of 87d14831. An earlier one, on machines without AVX-512, gave no gain:

| Three pairs, microbatches a second | No lag | Moving lag | Five slow hosts |
|---|---|---|---|
| With a window of 12 more steps, and two-block heads | 5,670; 5,430; 4,700 | 2,330; 2,920; 2,930 | 4,890; 4,540; 5,380 |
| 0.4.0 | 6,350; 6,110; 7,420 | 2,930; 2,730; 3,070 | 5,730; 5,000; 4,280 |

Chains of under 16 stages therefore keep their heads of one block, and the window stays below the backlog of 10 steps that starts interim gradients. The two were not separated.
One of those runs saved almost nothing for 2 s after its moving lag had ended, for an unknown reason.

## What failed

| Attempt | Result |
|---|---|
| A window of 30 or 40 more steps; of 12 more at all times | Model: 5 and 3% more goodput, at 1.5 and 2.8 times the delay. Machines, 40 steps: 8.0 steps a second against 8.6 to 10.3. |
| An early report at a quarter of the stall threshold, and a takeover once half of the replicas send one | Model: 23.4 against 24.0. Machines: 15.2, between the 14.5 before and the 17.2 after it. |
| A relay waits only 0.3 steps for a late sum | 24.5 against 23.1 under slow hosts, but with two handovers fewer by chance, and 75% more sums for the leader. |
| Noisy hosts keep their batches | 17.6 and 15.5 against 16.7 and 14.9, which is within the noise. |
| Free handshakes, in the model | 2 to 6%, so connections are not dialed in advance. |

**Wrong guess:** that the window was the main cause. A lead is useful only if the slow stage can catch up, and the stages that lend to it are just as slow.

**Wrong guess:** that the machines mostly wait. With the tunnel and other tenants, those of the middle stages were 70 to 90% busy without lag.

One unused byte in `Route` changed the result of a test of standbys, whose 5 s held only 105 steps. Each change is limited to large stages, partly because such tests pin their seeds.

## Open

**Moving lag leaves about half of the goodput, not 75%.** The lending stages keep 16 of 20 machines, and a lasting spell settles near 88%. Each move then costs 0.6 to 0.7 s of its 2 s:

| One spell on machines, ms from the onset | Verdicts | The leader hands over | The successor leads | The full rate |
|---|---|---|---|---|
| Three typical spells | 100 to 250 | 190 to 290 | 370 to 470 | 700 to 800 |

Reaching 75% needs a move that costs under 0.3 s, of which the verdicts alone take half. One handover took 790 ms, for an unknown reason.

## The lag-free rate has not fallen

**Wrong guess:** that the recorded acknowledgements of bug 720, the larger pool or the single write of a batch cost 10 to 22%. From 17 to 24 s after the launch, 6 x 20 had made
6,540, 7,710 and 6,700 microbatches a second, against 8,400, 8,620 and 7,820 for 0.4.0, but those intervals held the handovers of the job's start.
Nine jobs in mixed order on one pool of 120 machines without AVX-512, from 22 to 46 s after the launch, show no difference. They were not audited.

| Commit | Microbatches a second | Handovers |
|---|---|---|
| 0.4.0 | 6,150; 6,890; 6,440 | 8; 5; 5 |
| f6e89b17, before these changes | 6,750; 6,590; 6,310 | 2; 2; 7 |
| 90424676 | 6,460; 6,340; 6,670 | 5; 7; 5 |

Each of the four tests in `simulation/test_takeovers.py` fails on the parent of c9a4763a.
