# Release 0.3.0 under faults

No violation of P1 to P5 was found. The engine has changed since, so these times are no longer in the manual.

## Replay in one process

`python -m tests.replay --output DIR` traces a job on one machine while its workers are killed and stopped at random,
and recomputes it from the data and the seed. `--lag` adds loans, and `--partitions` network faults. With release 0.3.0, all 276 sampled version
files of seven runs were bit-identical, across 84 changes of leader and 2,610 rolled-back steps, and every ledger and tag named the
passes that were really summed. The runs covered the dense and the PyTorch back end, SOAP, tree reduction and all three rules.

## Measured on separate machines

[scaling.md](../docs/scaling.md) reports power losses, a destroyed machine and a partition in a run of an earlier engine on 960 machines.

### A slow network

With release 0.3.0, PyTorch stages of 21 million parameters ran as 3 x 2 with default settings, in network namespaces with a 30 ms round trip,
1% packet loss, 100 Mbit/s and queues of 2 s. In 480 s they made about 60 steps, with no election and no link timeout.
Copying one version takes one to two minutes on such links, so the stages had saved 17, 24 and 44 steps. That is one run of
`python -m benchmarks.slow_network --seconds 480 --parameters 21e6 --frames 16 --mtu 60000 --queue-ms 2000` on two shared cores.

## Measured on one machine

These figures describe release 0.3.0. It had no [lead limit](../docs/learning.md#the-lead-limit), which now pauses earlier stages sooner, and no
[advance cuts](../docs/architecture.md#recovery), which shorten the wait for a checkpoint behind a backlog.

Each scenario ran once, with the default `commit_seconds` (0.25 or 0.5 here), and as 4 stages x 2 replicas of width 16
unless stated. Up to five jobs shared 5 cores of a busy machine, so times are high and noisy. In 17 runs, neither the
observer nor the audit found a violation of P1 to P5: all 15,108 commits that clients saw survived, and all 74 checkpoints
reloaded exactly.

### Killed, stopped and slowed processes

`python -m tests.promises.scenarios NAME`

| `deaths`: longest gap in the stage's saved steps, of 3 | Follower | Leader |
|---|---|---|
| SIGKILL, restarted by the launcher | 1.3 s | 1.1 s |
| Silent (SIGSTOP), as after a power loss | 0.9 s | 2.4 s |

Without a fault the longest gap is 1.0 s.

In `window` (width 64), the first stage's oldest batch without a true gradient is 7 steps old in the median and 11 at most.
Ten seconds after a stage was 4 times slower for 30 s, those figures are 8 and 22. When that stage is then stopped, the first stage
saves 1,722 more steps, until the default `buffer_bytes` binds.

| For 90 s, while checkpoints are requested | Faults | Repeated forward passes | Longest gap | Longest wait for a checkpoint |
|---|---|---|---|---|
| `random` | 34 kills and stops | 17% | 7.1 s | 27 s |
| `disks` | 45 emptied disks | 25% | 6.3 s | 39 s |
| `loans`, 3 x 3 of width 64 | 13 loans, each with a kill or stop | 37% | 9.7 s | 67 s |
| `mixed`, 3 x 4 of width 64, K = 30 | 7 kills, stops and emptied disks, under tenfold lag | 4% | 6.1 s | 18 s |
| The same with 2 MiB buffers instead | 7 | 3% | 3.6 s | 6 s |
| `mixed`, 3 x 3, PyTorch | 7 | 4% | 6.4 s | 13 s |

The emptied disks held some of the audit's records, so under `disks` the audit cannot verify the whole run.

### Network faults

`python -m tests.promises.partitions NAME` gives each worker and each of three etcd members a network namespace, and drops
packets between them. The workers use TLS.

| `deaths`, 4 x 3: a fault of 15 s at stage 2 | Longest gap in its saved steps |
|---|---|
| A follower is isolated | 0.8 s |
| The leader is isolated, cannot send, or cannot receive | 3.1 to 3.5 s |
| The leader cannot reach its followers; the previous stage; any worker | 2.2 s; 0.9 s; 9.7 s |
| The leader cannot reach etcd, or gets no replies from it | 10.5 s |
| An etcd member is isolated | 2.3 s |
| A tenth of all (sender, receiver) pairs are blocked | 0.8 s |
| 2% packet loss everywhere; 20% at the leader | 1.0 s; 3.4 s |
| The chain is cut, by isolating the stage, blocking a boundary or splitting the hosts in two | The whole fault; every stage saves again within 3.9 s |

After a loss of etcd's quorum, every stage saves again within 2.0 s.

| Stage 2 isolated for 90 s | Stages 0 and 1 | Peak buffer | Peak RSS | Drained after |
|---|---|---|---|---|
| `cutoff`: K = 1,000,000, 2 GiB | Save 41 to 133 steps a second, against 42 before | 273 MiB | 277 MiB | 155 s |
| `cutoff_buffer`: 32 MiB | Stage 1 pauses on `buffer_bytes`, and stage 0 on its window | 32 MiB | 95 MiB | 45 s |
| `cutoff_staleness`: K = 500 | Both pause at a staleness of 500 | 18 MiB | 83 MiB | 7.1 s |

`random` overlaps two of these faults for up to 10 s, for 120 to 150 s in all, while checkpoints are requested.

| `random` | Network faults; kills; emptied disks | Repeated forward passes | Longest recovery after a fault | Longest wait for a checkpoint |
|---|---|---|---|---|
| 3 x 3 | 34; 5; 4 | 26% | 6.9 s | 121 s |
| 3 x 2, K = 4 | 42; 8; 0 | 19% | 2.9 s | 13 s |
| 3 x 2 of width 64, SOAP | 34; 6; 3 | 19% | 7.5 s | 71 s |

## Loss under faults

`python -m tests.promises.losses faults` trains 4 stages x 2 replicas for 9,766 steps, on the same shared cores. Every 10 s it kills,
or stops for up to 6 s, a leader, a follower, a stage or every worker. All eight runs, of release 0.3.0, finished and passed the audit.

| Seed | 0 | 1 | 2 | 5 |
|---|---|---|---|---|
| Held-out loss without faults | 1.368 | 1.368 | 1.368 | 1.372 |
| With faults | 1.375 | 1.378 | 1.376 | 1.372 |
| Increase | 0.5% | 0.7% | 0.6% | 0.0% |

None of the 161 checkpoints that were exported during those 76 faults is more than 2.6% above the mean of its two neighbours.
[learning.md](../docs/learning.md#quality) has the loss of short jobs under lag and outages.
