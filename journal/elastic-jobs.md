# Elastic jobs

## Problem

A stage had exactly `cluster.replicas` slots. Further machines only waited, a stage that cost up to 2.5 times the others set the job's rate, and
a halved pool was short of replicas forever. Each spare also read every slot and commit record in each failure timeout (F), which a
doubling of 960 workers would turn into about 500 MB in each F.

## Design

| Question | Choice | Rejected |
|---|---|---|
| How capacity moves for good | Slots. A stage's share of the present workers replaces `cluster.replicas` as the count up to which standbys fill it. | More active standbys: only the synthetic rule has them, and 960 spares would need 46,000. |
| What a spare is | A worker that would add under 3% to the job's rate | Always a replica: one more at 24 x 1 adds nothing, whereas a spare [cuts the time under lag](standbys.md) by a third. |
| Who decides | Any of the workers that already watch the job, by a swap of one record with all moves | The first stage's leader, whose history ends with each term. Each watcher moving only itself: about one move in each F, and a halved 48 x 20 needs 40. |
| How a worker learns of its move | Leaders poll the record and pass its number on. Only four spares read the whole job. | Polls by every follower |
| Noise | A cost changes if it differs from the recorded one by 20% and four standard errors for 7 F. The error comes from the variance within stages. | A band around the median, which has no hysteresis; 2x, as in [scaling.md](scaling.md), which misses most imbalances |
| Whether a move pays | The step's time that passes do not explain counts as fixed, so idle workers show no gain | Capacity alone, which was 2,800 in a stage that made 800 |
| What stays by `cluster.replicas` | The batch size, the quorum, overlap, the buffer rules and each replica's buffer. Relays and the reduce-scatter follow a stage that grows. | |

## Simulated

The whole protocol with the real slot code at 4 x 4, 16 batches a step, in batches a second; single runs of `python -m tests.simulation.pools`.
The last three rows had passes of twice the length, and are scaled.

| Pool | Fixed slots, with standbys | Elastic |
|---|---|---|
| Unchanged | 101 | 101 |
| Spot schedule, 30 times faster than in the field | 96 | 96 |
| Halved by SIGTERM | 51 | 50 |
| Doubled | 99 | 198 |
| One stage costs 2 | 48 | 73 |
| One stage costs 3 | 74 | 66 |

The last row is a loss. From 2.5 times, the standbys of a bottleneck share the machines fluidly, whereas 16 slots allow at most 67.

48 x 20 in a fluid model without standbys, with the real slot code; phases of 60 s of `python -m tests.simulation.large_pools`. The share is of all
present machines, spares included. The traffic is that of the slots and the balancer. It omits the leaders' and each spare's two reads of its own and the control record in each F.

| Phase | Workers | Reads; writes a second and worker | MB/s | Moves | Share; in the second half |
|---|---|---|---|---|---|
| Start, then steady | 960 | 0.038; 0.017 (one write each) | 3.2 | 0 | 100% |
| 40 spares | 1,000 | 0.050; 0.013 | 2.2 | 0 | 96% |
| Spot schedule | 992 | 0.098; 0.034 | 5.1 | 0 | 90%; 89% |
| Halved by SIGTERM | 480 | 0.058; 0.027 | 2.3 | 39 | 96%; 100% |
| Restored | 960 | 0.095; 0.033 | 4.4 | 0 | 97%; 100% |
| Halved by kills | 480 | 0.041; 0.021 | 0.9 | 42 | 86%; 100% |
| Restored | 960 | 0.102; 0.037 | 4.5 | 0 | 96%; 100% |
| Doubled | 1,920 | 0.097; 0.038 | 14.1 | 0 | 96%; 100% |

48 stages of 2 or 5 replicas, on machines whose speeds differ by up to 2 or 3 times and with 15% of noise in each report, made no move in 200 s.

## Real workers

`python -m benchmarks.elastic`, with etcd, TLS, width 256 and one core a machine of 32; three runs of a8a04cd, in microbatches a second. Every run passed
the audit after each removed disk had been deleted, and every SIGTERM ended in exit code 0.

| Job and phase | Rate in the last third | Replicas |
|---|---|---|
| 3 x 4, first 15 s | 126, 160, 204 | 4 each |
| Spot schedule, 80 s | 119, 141, 115; over the whole phase about 104, 118, 117 | 4 each |
| Halved by SIGTERM | 75, 81, 82 | 2 each |
| Restored | 116, 120, 130 | 4 each |
| 4 x 2, first 15 s | 63, 50, 52 | 2 each |
| Doubled | 108, 118, 104 | 4 each |
| Halved by kills, two at a time | 85, 81, 81 | 2 each |
| Doubled again, seconds 20 to 30 | 70, 116, 83 | 4 each |

**These runs do not settle the share under the spot schedule.** The jobs ran side by side and a core's speed depended on the other job: the same
eight machines made 50 to 63, and later 81 to 85. The spot phase kept 95, 79 and 73% of the first phase's rate, and 90, 99 and 90% of the restored pool's.
An unbalanced job of 12 workers beside them on two cores varied from 9 to 37 with or without moves, and made none. On three shared cores, a 3 x 3
job whose passes wait, with one stage three times as long, moved to 2, 5 and 2 replicas and went from 29 to 33, its bound (one run).

## Wrong guesses

- **The last stage costs half, so it needs half the replicas.** Its steps wait for all its passes. Without overlap, a doubled job made 80 with 9, 9, 9 and 5
  replicas, and 99 with 8 each. With overlap it made 101 and 99. It now counts twice, up to the other stages' cost. Twice with overlap too left the job
  whose stage costs 3 at 54 instead of 66, so that weight is 1.5.
- **A stage's share is its part of the slots.** Rounded twice, it made two stages of a levelled pool use standbys, at 35 instead of 50.
- **A smaller pool should stop using standbys.** At 6 x 3 with half of the machines, rounding the shares down kept 64% of the capacity, rounding them 84%,
  and the unchanged count 94%. The simulator charges nothing for messages, which favours standbys, so the shares are rounded.
- **Dead workers' slots need no cleaning.** Every new worker waited 7 F for them, as in the last row above. Marking them raised the fluid model's share of the pool that is restored after kills from 87 to 96%.

## Not done

- The prediction ignores that a leader's work grows with its replicas, and nothing undoes a growth that slowed the job.
- `kinetic train` keeps fixed slots. The lost time in `status` assumes one lag-free rate, which a change of the pool breaks.
- A leaving machine stops training at once, and does not use its notice.
