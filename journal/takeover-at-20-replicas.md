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

## Partitions and packet loss

This answers question 6. **The record passed. Saves resumed within 10 s at width 64 only after the fix of bug [1440](bugs/1440-smaller-side-moves-copies.md), and not at width 768.**

Each worker and each of three etcd members had a one-core virtual machine. Steps had 320 microbatches, and the limits were the defaults. Each job ran once, with faults of 12 to 30 s
that were 8 to 18 s apart. 6 x 19 ran 7bf00d6e. The other two ran side by side, with one etcd, on 08440568 with the first attempt for 1440. Cut-off workers still reached etcd.
The table has the longest time between two saves of any stage that overlaps the fault or the 7 s after it, in seconds.

| Fault | 6 x 19, width 64, before 1440 | 6 x 12 and 2 spares, width 64 | 2 x 20, width 768 |
|---|---|---|---|
| None | 0.7 | 0.6 | 12, and 23 at the start |
| 20% of a leader's packets lost, outbound | not run: the machine had handed over | 1.1 | 12 |
| The same at a follower | 0.5; 0.6 | 0.6 | 12 |
| 1% of all packets lost | 1.1 | 1.0 | 14 |
| Three workers cut off | 0.7 | not run | **24** |
| One stage's workers cut off | 4.9 | 6.3 † | **21** † |
| The lowest quarter of the addresses cut off | **23** | 3.2; 4.7 | **19** ‡; **24** ‡ |
| Halves | **27** | 6.9 | **55** |
| Nothing arrives from a quarter | 14, of which 11 preceded it while a backlog drained | 1.5 | 14 |
| One etcd member loses power | 1.1 | 1.5 | 13 |
| One etcd member cut off | 3.5 | 3.3 | 23, of which 12 followed the next fault |
| 26, 19 and 7 workers lose power | 1.7 | 1.8 | **37** |

† The stage's workers at the job's start. Earlier faults had moved some, so the set was mixed. ‡ Without the gaps that belong to the adjacent halves and power loss.

- **Rates.** 6 x 19 made 25 steps a second, 25 to 26 with a lossy machine and 22 with 1% loss. 6 x 12 made 17, and 12 and 9 without a quarter and a half. Only the lossy machines got that verdict.
- **Width 768** made 0.2 to 0.4 steps a second and saved every 12 s without a fault, so it cannot meet 10 s. Its stages saved 4 and 7 steps in the 90 s from the first quarter's cut.
  It handed over 30 times in 490 s, mostly in series after an election, and partly to the wrong side (bug [1442](bugs/1442-cut-off-replica-claims-transferred-term.md)). One of its 9 checkpoint requests timed out after 100 s, and two took over 90 s.
- **Moves (1320).** No worker of 6 x 19 moved in the two partitions that stalled it. While the chain ran, the pool record of 6 x 12 named up to 21 workers in one partition, and that of 2 x 20 named 19.
- **The check.** A model-written checker that imports nothing of Kinetic read every revision of the commit records, all disks' step records, and the replies to `status` and `checkpoint`.
  It found no violation of P1 to P5 in 17,144 commits, 3.2 million true gradients and 101 checkpoints, and `kinetic audit` exited 0 three times. All 12 copies that were acknowledged
  on the disks that lost power had their hash afterwards. It caught a planted repeated id and a planted wrong cut. It recomputes no weights, and hashed other version files only at the end.
