# Climbing to 960 machines

Results are in docs/scaling.md. This is what each step showed, in order. The 3 x 20 run and the 24 x 4 tuning runs were not
audited, and the 3 x 20 run had no held-out evaluation, so their rates only guided decisions.

| Step | Result | Consequence |
|---|---|---|
| 960 processes on one machine | Trained at once; peak RSS 96 MiB. | The automatic buffer shrinks when processes outnumber cores. |
| 3 x 20 machines | About 6,000 microbatches/s of 256 frames. | A short chain with full-size stages is the cheap test of the leader; it was not the limit. |
| 8 x 3 with faults | No violation, but the loss jumped from 1.5 to 2.9 after a restart. A fenced leader stayed on as a fourth replica. | The rule was stabilised separately; a worker now checks its slot after every change of term. |
| 48 x 2 | The source overshot at the start. | Pacer changes (protocol.md). |
| 48 x 5, with a 90 s cut-off | 1,150/s under lag, but 1,500/s while draining. RSS was 0.89 of the counted buffer. One power loss inside the backlog caused 158,000 replayed passes. | The large run got `backlog_seconds = 12` and a 3.25 GiB buffer, and most of its power losses were placed outside the backlog. |

## Wrong guesses in the large run

- The first cut-off was meant to stop stage 30 for 90 s. Spares took the stage over from a borrowed copy, and the
  partition itself took effect late. A second one, which included the spares, was added near the end. It fell into the
  learning rate's decay, where the rule cannot recover: the training loss went from 0.971 to 1.015.
- The audit was expected to fetch 8 GB in 4 minutes. It fetched 15 GB and was bound by one core for 10.7 minutes. It
  fetches all three copies of every block.
- After stage 0's leader was replaced at minute 4, goodput fell from 6,200 to 4,300 to 5,000. A probe from outside showed a
  capacity of at least 6,500 and a backlog of 1 to 4 s, which `backlog_seconds` allows. Two suspects: the new leader's
  machine was saturated, and the pacer may miss a 2 s lag when its samples are late, and then drain as if there were none.
- The periodic loss spikes were not seen in the single-process runs, whose steps have 128 to 2,048 rows against 102,400
  here. Their cause is open.

## 24 x 4 against PyTorch: the first attempt, on generated frames

Peer, frames/s by frames a step: 14,500 at 4,096; 22,600 at 8,192; 48,000 at 32,768. It makes about 3.5 steps a second
or fewer whatever their size. Its loss on 800,000 frames at rates of 0.002, 0.004, 0.008 and 0.016:

| Frames a step | Losses |
|---|---|
| 2,048 | 1.762, 1.665, 1.602, 1.579 |
| 4,096 | 2.016, 1.917, 1.843, 1.785 |
| 8,192 | 2.374, 2.288, 2.271, 2.237 |

4,096 was chosen to keep the runs short. 2,048 would have set a harder target, 1.626, which Kinetic was not run to.

Kinetic, as (frames a step, rate, million frames): loss. (1,024, 0.004, 0.8): 1.917. (1,024, 0.008, 0.8): 2.122.
(2,048, 0.008, 0.8): 2.216. (2,048, 0.016, 0.8): 2.671. (2,048, 0.002, 1.6): 1.920. (2,048, 0.004, 1.6): 1.896.
(4,096, 0.004, 2.4): 1.828. (1,024, 0.002, 1.0): 1.771.

The last was chosen and alternated with the peer, and **missed the target in all six runs** (1.91 to 2.07 in 10 to 15 s).
Its tuning run had been slowed by a pacer fault, which also kept its feedback fresher. A second set of runs, on the same
seeds with 4,096 frames a step and 3.2M frames, took 15 s (20 s under lag) against the peer's 50 s (65 s), and missed the
target of 1.84 in two of six. It was not alternated. The weights' age ([weight-age.md](weight-age.md)) probably explains
why Kinetic needed four times the peer's frames.

## 24 x 4 against PyTorch: the second attempt, on speech frames

Sample efficiency was tuned on one machine ([benchmark-tuning.md](benchmark-tuning.md)). The budget behind the target is
500,000 frames, not 1M, so that 18 runs fit in half an hour. Pilot runs on the cluster, without lag unless stated:

| System | Frames a step / a message | Frames/s | Final loss (million frames) |
|---|---|---|---|
| PyTorch | 4,096 / 256, 512, 1,024 | 12,400, 11,900, 10,200 | |
| PyTorch, lag | 4,096 / 256, 512 | 10,600, 11,400 | |
| PyTorch | 2,048 / 512 | 6,800 | |
| `backprop` | 4,096 / 256, 512 | 18,700, 15,100 | |
| `backprop` | 2,048 / 256 | 10,400 | |
| `synthetic` | 1,024 / 256 | 96,600 | 0.831 (1.5) |
| `synthetic`, lag | 1,024 / 256 | 77,900; 89,200 | 0.832 (1.5); 0.812 (2.0) |
| `synthetic`, lag | 2,048 / 512 | 103,600; 134,700 | 0.846 (2.0); 0.839 (2.6, rate 0.005) |

For both synchronous systems the smallest message tried was the fastest without lag, so 128 frames might gain a few
percent more. Steps of 8,192 frames need 16% fewer steps, and were not timed.

Wrong guess: 96 workers on 10 cores of one machine would predict the loss. They ended at 0.791 on 1.5M frames, and the
cluster at 0.831. We did not find out why. The budget became 2M frames, and two of the six reported runs still ended within
0.005 of the target.

A machine was lost during the peer's third lag-free run, which timed out. It was repeated on a replacement. In all, the
comparison took 86 core-hours.
