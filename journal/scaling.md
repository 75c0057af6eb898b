# Climbing to 960 machines

Everything up to and including [the results](#results-of-020s-engine) was measured with 0.2.0's engine. Current figures are in
[docs/scaling.md](../docs/scaling.md).

This is what each step showed, in order. The 3 x 20 run and the 24 x 4 tuning runs were not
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

## Results of 0.2.0's engine

One run trained 48 stages x 20 replicas on 2 billion generated frames in 28.7 minutes, at 4,543 microbatches of 256 frames
a second, with one stage always 4x slower and the faults below. Its audit is clean.

### The 2-billion-frame run

960 one-core machines, 4 spares and 3 etcd members; mutual TLS; 3 durable copies; width 64; 400 microbatches a step;
`learning_rate = 0.001`, `buffer_bytes = "3.25GiB"` and `backlog_seconds = 12`; default timeouts and K. Measured once, at
commit `8631101`.

![Goodput, staleness, training loss and faults against time](scaling.png)

| Measure | Result |
|---|---|
| Goodput over the whole run | 4,543 microbatches/s |
| Goodput outside the two cut-offs | 5,160 |
| Goodput in minutes 1 to 4, and in minutes 13 to 24 | 6,228 and 4,312 |
| Held-out loss (accuracy) | 1.010 (65.5%) |
| Single-process backpropagation on 20 million frames, 1,024 a step | 0.967 |
| Power losses | 22, of which 9 hit a leader |
| Destroyed machine | 1; a spare took its slot |
| Stage 30 cut off for about 87 s | Two spares took it over from a borrowed copy, and saved about 750 microbatches/s. |
| Stage 30 and the spares cut off for 128 s | The first stage kept training at about 5,400/s throughout. Pushback began near the cut after 80 s. |
| Peak staleness | 1,921 steps, with K = 2,000 |
| Peak buffer, and peak RSS | 2.93 GiB and 2.56 GiB |
| Two requested checkpoints | Exported in 15 and 13 s; both reload, with held-out losses of 1.200 and 1.010 |
| Repeated work | About 1.3% of forward passes were replays, and 0.8% as many passes were recomputed. |
| From the workers' start to a saved step at every stage | 8 s |
| `kinetic status --json` | 1.1 to 1.4 s |
| `kinetic audit` | No violation in 944,526 step records; 10.7 minutes, 15 GB fetched, under 1 GiB of memory |

The run shows two weaknesses:

- **The loss is 4.4% above backpropagation's on a hundredth of the frames.** The training loss spikes by up to 20% about
  every 90 s, also without faults, and the drift monitor held the learning rate at 1/2 to 1/8 for most of the run. The
  second cut-off came during the final decay, and raised the training loss from 0.97 to 1.015.
- **Goodput fell by a third after the first stage changed its leader**, although the chain drained its backlogs at over
  7,000/s. That leader, which also issues all batches, ran at 100% of its core. The cause is not confirmed.

### Cost against cluster size

48 stages of width 64, microbatches of 256 frames, 20 microbatches a replica in each step, moving 4x lag; seconds 20 to 68
of one run each, at the same commit. All three passed the audit. Held-out loss was not measured within that window.

| Shape | Machines | Microbatches/s | Per machine | Training loss at 68 s | Store writes/s | Messages a replica sends/s | Messages a microbatch and stage | MB a replica sends/s |
|---|---|---|---|---|---|---|---|---|
| 48 x 2 | 96 | 392 | 4.1 | 2.04 | 178 | 175 | 0.89 | 15.0 |
| 48 x 5 | 240 | 1,157 | 4.8 | 1.99 | 178 | 221 | 0.96 | 16.6 |
| 48 x 20 | 960 | 5,692 | 5.9 | 1.92 | 174 | 285 | 1.00 | 20.9 |

The first two rows use the default `backlog_seconds` of 5, which favours the third. Over its whole run with faults, 48 x 20
made 4.7 a machine. Monitoring reads one head a stage and no replica: `status --json` took 1.1 s and printed 138 KB at
48 x 5, and 1.2 s and 465 KB at 48 x 20. etcd's database was 479 MB after 24 minutes.

### Against PyTorch on 96 machines

At 24 stages x 4 replicas on the speech frames, Kinetic reaches the target loss 6.4x sooner than the PyTorch pipeline and
3.6x sooner than its own `backprop` rule, both with and without lag. The target is 0.828: 1.03 x the peer's best held-out
loss on 500,000 frames. Cells are the median of three seeds and (the worst), at commit `b1f3f37`. All 18 runs reached the
target, and every Kinetic run passed the audit.

| System | Lag | Seconds to target | Whole run, s | Frames/s | Final loss | Round trip p99, s |
|---|---|---|---|---|---|---|
| Kinetic `synthetic` | none | **16.2** (20.8) | 21.9 (22.9) | 91,200 (87,500) | 0.807 (0.826) | 0.94 (1.3) |
| Kinetic `synthetic` | moving 4x | **19.3** (20.8) | 23.0 (25.4) | 87,000 (78,600) | 0.805 (0.824) | 6.9 (8.9) |
| PyTorch pipeline | none | 104.1 (107.1) | 110.5 (113.2) | 14,000 (13,700) | 0.804 (0.808) | |
| PyTorch pipeline | moving 4x | 123.5 (131.3) | 135.3 (139.7) | 11,400 (11,100) | 0.806 (0.807) | |
| Kinetic `backprop` | none | 58.4 (58.6) | 65.3 (65.3) | 23,700 (23,700) | 0.807 (0.815) | 0.18 (0.18) |
| Kinetic `backprop` | moving 4x | 68.6 (69.6) | 76.5 (79.7) | 20,300 (19,400) | 0.808 (0.818) | 0.22 (0.26) |

![Held-out loss against wall time on 96 machines](scaling-comparison.png)

- **The gain comes from hiding latency, not lag.** A synchronous step crosses the network 46 times in a row, and takes 160 ms
  with `backprop` and 290 ms with PyTorch. Lag adds only a fifth to that.
- **First crossings are noisy.** Two runs of each Kinetic rule rose above the target again before they ended below it. By
  whole runs, which end at about the same loss, `synthetic` is 5.0x faster than PyTorch without lag and 5.9x with it.
- **Settings.** `synthetic` uses 2 million frames in steps of 1,024, and the others 1.55 million in steps of 4,096. The peer
  is GPipe with microbatches of 256 frames without lag and 512 with it. Its tuning included look-ahead, which did not help.
- **Order.** The systems alternated on the same machines. One machine was lost during the third seed, which ended a PyTorch
  run. That run and the three after it used a replacement.

Run this on 97 machines, with ranks 0 to 96. The last one observes, and writes the results:

```sh
python -m benchmarks.multi_machine.compare cluster --data data/digits --rank RANK --observer HOST:PORT \
    --store etcd://HOST:2379/NEW_NAME --credentials credentials
```

The clock is that of [performance.md](../docs/performance.md). A curve has 20 snapshots, and fetching one can delay Kinetic's next
timestamp by about 1 s. Kinetic used mutual TLS, 3 durable copies and 3 etcd members.

### Method

The machines are one-core AMD EPYC virtual machines with 4 GiB. Their speeds differ by a factor of two or more, and their
traffic passes through tunnels that use the same core; the least round trip is 2 to 3 ms. Goodput counts microbatches
saved at every stage. For the first two sections, run these beside `kinetic worker`:

```sh
python -m benchmarks.multi_machine.inject job.toml DATA_DIR/0 --start-time UNIX_TIME   # on each worker's machine
python -m benchmarks.multi_machine.timeline job.toml timeline.jsonl                    # on any machine
python -m benchmarks.multi_machine.plot timeline.jsonl faults.json scaling.png
```

Power losses and partitions were injected from outside the machines.

## The second engine on 96 and 240 machines

The method is in [docs/scaling.md](../docs/scaling.md). All runs are of commit `becdd50`, once each and in this order, and
every audit was clean. The two 48 x 2 runs ran at the same time, on separate machines and etcd clusters.

| Run | Million frames | Seconds | Goodput | From 20 to 85 s | Held-out loss | Moves | Replayed passes | Audit, s |
|---|---|---|---|---|---|---|---|---|
| 48 x 5, pilot without faults | 12 | 69 | 679 | | 1.551 | 3 | 44 | 7.7 |
| 48 x 5, two power losses | 45 | 245 | 719 | 783 | 1.129 | 16 | 254,605 | 11.8 |
| The same with `move_workers = false` | 45 | 205 | 859 | 958 | 1.131 | 0 | 92,566 | 10.5 |
| 48 x 2 | 16 | 174 | 360 | 380 | 1.143 | 0 | 0 | 6.1 |
| 48 x 2 without lag | 16 | 161 | 389 | 397 | 1.147 | 0 | 0 | 6.5 |
| 48 x 5, two power losses, moves only to a stage 2x below the median | 45 | 212 | 828 | 864 | 1.112 | 0 | 66,481 | 12.4 |

Goodput in windows around the power losses, which hit the leaders of stages 0 and 24:

| 48 x 5 | From 20 s to the first | Next 15 s | Then until the second | Next 15 s | Next 36 to 40 s |
|---|---|---|---|---|---|
| Moves at a 30% surplus | 783 | 643 | 768 | 595 | 633 |
| No moves | 951 | 664 | 956 | 772 | 897 |
| Moves only to a stage 2x below the median (none occurred) | 888 | 730 | 825 | 815 | 837 |

- **Wrong guess: "moves need a stage that stays slow."** Among 48 stages on unequal machines, one always has the lowest
  capacity, and another is always 30% above it. The balancer moved a worker every 13 s. Each move dropped the batches that
  the worker held, which were replayed from the data. The last stage, whose passes are cheap, went from five replicas to two
  in the long run and the pilot, and then had the largest backlog. Capacity counts only passes: it was about 2,800
  microbatches/s in a stage that made 800.
  The last run changed the balancer to require a stage whose capacity, or whose median replica's, is under half of the median
  stage's in all 8 samples. No worker moved. That rule gives up moves for an imbalance under 2x, and was not run with a stage that
  stays slow. Against the two runs without moves, which differ by 4%, the needless ones cost 13 to 16%.
- **Wrong guess: "the second engine is faster."** 0.2.0 made 392 and 1,157 in seconds 20 to 68, on other machines of this
  kind; the engines were not alternated. Replicas now spent about 35% of their time in passes, and the median machine was 75% busy.
  On eight sampled machines the worker had 26 to 43% of the core, and the tunnels about 25%. Lag is not the limit, since
  48 x 2 gains 5% without it. The wait for each step's slowest replica and the early gradients' second trip are suspects;
  neither was tested.
- **More replicas bought no better model.** With 20 microbatches a replica, both shapes make 8 to 10 steps a second, and
  the loss follows the steps: 1.143 after 1,563 steps of 10,240 frames, and 1.129 after 1,758 of 25,600. The step size and the
  learning rate were not tuned. The 960-machine run was not attempted, since 240 machines miss its figures in proportion.
- **The first stage runs ahead until its buffer is full, also without lag**: about 320 steps, or 35 s. So a requested
  checkpoint waits that long for its cut, and a failover replays what the lost replica held of those steps. After the first stage's
  failover, the longest interval between a stage's saved steps was 14 s, and 7.6 s without moves.
- **A checkpoint requested too late.** In the run without moves, the first stage had issued nearly every step, so the export
  was the final model.

## Results of commit 480e38d

One run each, under moving 4x lag. The larger run also lost the power of two leaders. Goodput counts the microbatches of 256
frames that are saved at every stage.

| Measure | 48 x 2 | 48 x 5 |
|---|---|---|
| Frames, and steps | 16 million, 1,563 | 45 million, 1,758 |
| Duration | 174 s | 212 s |
| Goodput over the whole run, a second | 360 | 828 |
| Goodput in seconds 20 to 85, before any fault (and per machine) | 380 (4.0) | 864 (3.6) |
| Final held-out loss | 1.143 | 1.112 |
| Time between a stage's saved steps in seconds 20 to 85: median, 99th percentile | 0.28 s, 1.07 s | 0.26 s, 0.95 s |
| The same over the whole run: 99th percentile, maximum | 1.12 s, 2.9 s | 1.06 s, 5.6 s |
| Elections without a fault | 0 | 0 |
| Workers moved | 0; moves need three replicas | 0 |
| Peak staleness, and peak RSS | 335 steps, 486 MiB | 330 steps, 492 MiB |
| Store writes a second | 213 | 212 |
| `kinetic audit` | Clean, 6.1 s | Clean, 12.4 s |

| Event in the 48 x 5 run | Result |
|---|---|
| The first stage's leader loses power for 10 s | Goodput 888 before, 730 for 15 s, and 825 in the next 40 s |
| Stage 24's leader loses power for 10 s | Goodput 825 before, 815 for 15 s, and 837 in the next 36 s |
| A requested checkpoint | Exported after 38 s; it reloads with a held-out loss of 1.156 |

### Limits

- **More replicas gave more frames, but a barely better model.** Both shapes make 8 to 10 steps a second, and at these step
  sizes the loss follows the steps. Single-process backpropagation reaches 0.967 on 20 million frames in steps of 1,024.
- **Goodput at 48 x 5 is below 0.2.0's**, which was 1,157 on other machines of this kind. The cause is not known.
- **The first stage runs about 35 s ahead**, until its buffer is full. A checkpoint waits for that backlog, and a failover
  replays part of it. A lower K or `buffer_bytes` shortens it ([sizing.md](../docs/sizing.md)).

### Method

The job has the built-in generator, width 64, 20 microbatches a replica in each step, mutual TLS, three etcd members, and
default settings otherwise. It ran at commit `becdd50` (48 x 5 with today's rule for moves). The lag slows all replicas of one random stage for 2 s at a time.

Workers have one-core AMD EPYC virtual machines with 4 GiB. Their speeds differ by a factor of two or more, and their traffic
passes through tunnels that take about a quarter of the same core; the least round trip is 2 ms. Two runs without moves differed
by 4% in goodput, and by 10% over one minute. Power losses were injected from outside the machines.


### Faults on separate machines

All figures below come from virtual machines with AMD EPYC cores, whose speed varies by up to a factor of 2.

The dense chain ran as 6 stages x 3 replicas with 2 spares, 3 etcd members and TLS, one core each, and the observer watched
it for 9 minutes. Neither its record nor `kinetic audit` shows a violation. All 9,512 commits that it saw survived, 12 of
12 checkpoints reloaded exactly, and the peak RSS was 478 MiB.

| Fault | Longest gap in a stage's saved steps |
|---|---|
| Power loss of a leader | 1.8 s |
| Power loss of the first stage, restarted after 3 s | 7.0 s |
| One replica cut off from the next stage only, for 25 s | 2.8 s; `status` shows it as stranded |
| A whole stage cut off for 90 s | 91 s. The earlier stages train for 22 s, until K binds |
| A machine destroyed | 5.1 s |
| Power loss of 8 machines, while a contended stage makes workers move | 6.3 s |
| etcd without a quorum for 10 s | 11.8 s |
| A third of the machines partitioned off for 20 s | 5.0 s |
| Power loss of every worker and of etcd, restarted after 4 to 8 s | 19.5 s |
| Packet loss, reordering and duplication; a paused worker; a one-way partition | 1.3 s |

## Release 0.3.0 on 960 machines

The figures follow this list. The gates were 4 x 20 at 8,285 microbatches a second and a stable 24 x 10 run.

- **The first attempt was abandoned after 100 s.** It had steps of 240 and `fa894b9`, which refused a sum that mixes repeated and new
  true gradients. Each refusal caused a replay, and each replay more mixed sums: 55,000 restarts a second and a goodput of 2,300. The
  commit was reverted, which leaves P2 weaker than exactly once.
- **Moving lag was turned off after 525 s of the second attempt**, so that 2 billion frames would fit the machine time. A second replay
  loop followed about a third of the moves. It was then reproduced and fixed in the simulator (359 restarts fell to 77).
- **Wrong guesses about the fall from 6,800 to 5,100:** the last stage's leader (replacing it twice changed nothing) and the round-trip
  time. The last stage made 16 steps a second at low processor use. Neither the simulator nor one machine reproduced it.
- **The baseline finished after the run**, at 0.0705 against 0.132 (AdamW, rate 0.0015, steps of 4,096 frames, no int8). Its weights
  score 0.070 in float32, 0.071 in bfloat16 and 0.099 through int8. int8 had been judged at losses of 0.26 and above, where it costs 1%.
  Training with and without it at a low loss is the next measurement.
- **There is no proper comparison with 48 x 2.** A short run (6M frames, steps of 16) ended at 0.507 in 45 s, which 48 x 20 passed after
  138 s. A longer run's results were lost.

### 48 stages on 960 machines

| Measure | 48 x 20 |
|---|---|
| Frames, steps and duration | 2 billion, 24,415, 1,831 s |
| Goodput over the whole run | 4,267 |
| Goodput under 4x lag that moves every 30 s, which ran for the first 525 s only | 3,630 |
| Goodput with one stage 4x slower for 300 s | 4,960 |
| Goodput in the last 9 minutes, without injected lag or faults | 5,120 |
| Final held-out loss | 0.132 |
| Time between a stage's saved steps, 99th percentile: last 9 minutes, whole run | 0.41 s, 0.80 s |
| Peak staleness, and peak RSS | 340 steps, 629 MiB |
| Store writes a second | 206 |
| `kinetic audit` | No violation, 61 s |

![Goodput, staleness, loss and faults of the 48 x 20 run against time](scaling-0.3.0.png)

| Event | Result |
|---|---|
| Five power losses of 10 s, four of them of leaders; one leader's machine destroyed | Goodput of 1,700 to 3,900 in the next 15 s. One dip, during moving lag, lasted 30 s. Goodput was 5,110 after the last. |
| Stage 24 cut off for 95 s | The earlier stages train until their 1 GiB buffers are full. Goodput 5,110 before, and 5,390 after. |
| Two requested checkpoints | Exported after 37 s and 12 s; they reload with losses of 0.355 and 0.215. |

### Smaller clusters

| Shape | Microbatches a step | Frames | Task and events | Goodput | Final loss |
|---|---|---|---|---|---|
| 4 x 20 | 400 | 60M | `spectra` | 8,285 | 1.838 |
| 4 x 20 | 80 | 25M | `spectra` | 4,536 | 1.646 |
| 19 x 5 | 100 | 10M | `spectra` | 1,825 | 1.685 |
| 24 x 10 | 100 | 85M | `teacher`; lag that moves every 30 s, a power loss and a cut-off of 30 s | 1,672 | 0.334 |

### Limits

- **960 machines did not give a better model.** Backpropagation in one process reaches 0.071 on 200 million frames, in steps of
  4,096 frames. In smaller runs, passes with weights that are one step old cost most of that gap, and the defaults of release 0.3.0
  lower the loss by about 30%, which would not close it. [learning.md](../docs/learning.md#large-steps) has settings for this job.
- **The held-out loss is noisy.** 13 of 100 evaluations were more than 5% above the earlier best, at most 19%. So were 14 of the
  baseline's first 80, at most 14%.
- **Goodput between faults fell from about 6,800 to 5,100 at step 1,997,** when the last stage stopped overlapping its passes with
  the reduction. **Each move of the lag cost 10 to 14 s,** in replays and in batches that waited at slow replicas.
  [The fixes of both](moving-lag.md) have been timed in the simulator only.
- The comparison with PyTorch on 96 machines was made with 0.2.0's engine; [the journal](scaling.md#results-of-020s-engine) has it.

### Method

All jobs have the built-in generator, width 64 and mutual TLS. The 48 x 20 job has three etcd members, two spares,
`generator = "teacher"`, 320 microbatches a step, `learning_rate = 0.0015`, `weight_decay = 0.15` and `decay_fraction = 0.9`. It ran at
commit `6770f4f` with the source changes of `fa894b9` reverted, which had AdamW and int8 activations. The lag slows the machines of one stage at a time.

Workers have one-core AMD EPYC virtual machines with 4 GiB. Their speeds differ by a factor of two or more, and their traffic
passes through tunnels that use the same core; the least round trip is 2 ms. Power losses were injected from outside the machines.
