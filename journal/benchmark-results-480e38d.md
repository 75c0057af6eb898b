# Benchmark results of commit 480e38d

Its page of results, whose suites are in that commit. [benchmark-lag.md](benchmark-lag.md) has what followed.

On a dense chain of 24 stages and a task that needs its depth, Kinetic reaches the target loss about 3.5x sooner than
`torch.distributed.pipelining` without lag, and 1.7x sooner when one stage is 4x slower and the lag moves every 2 s.
**Under that lag one plain process is 1.5x sooner than Kinetic**, because this model fits one core.
[The 12-stage Conformer](../benchmarks/real_models/README.md) is the compute-bound
comparison, and [scaling.md](../docs/scaling.md) covers separate machines.

```sh
python -m benchmarks.compare                             # a small comparison on 4 cores, with generated data
python -m benchmarks.task_shards depth data/depth
python -m benchmarks.compare headline --data data/depth  # also: peers, controls, late, lag, lag-replicas
python -m benchmarks.roofline "system=synthetic width=32 data_path=data/depth"
```

They need Linux, the `torch` and `dev` extras and a C compiler. `compare` writes `results.jsonl`, `table.md` and `loss.png`
under `runs/`.

## Seconds to a held-out loss of 0.292

24 x 1 at width 32. Cells are the median of three seeds and (the worst). A time marked ~ is an estimate: the frames that
the full pipeline runs needed, over the rate of a run of 6 to 14 s. A synchronous system's loss does not depend on timing.

| System | No lag | Moving 4x lag | Frames/s: no lag; lag | Frames | Final loss |
| --- | --- | --- | --- | --- | --- |
| Kinetic `synthetic`, tuned | **29** (41) | 82 (82) | 187,000; 61,000 | 5.8M | 0.277 (0.279); with lag 0.255 (0.259) |
| One plain PyTorch process | at most 56 | **56** (63) | not run; 64,000 | 3.8M | 0.275 (0.279) |
| PyTorch pipeline | ~102 (102) | 141 (208) | 51,000; 37,000 | 5.2M | 0.287 (0.292) |
| PyTorch data parallel, one seed | ~77 | ~181 | 67,000; 29,000 | 5.2M | as the pipeline |
| Kinetic `backprop`, one seed | ~103 | ~148 | 50,000; 35,000 | 5.2M | about as the pipeline |
| Kinetic `delayed` with look-ahead, one seed, untuned | not reached | not run | not timed | 4M | 0.485 |
| Control: a quarter of the depth, one process | not reached in 56 | not run | 179,000 | 10M | 0.299 (best 0.294) |
| Control: heads alone, one seed | not reached | not run | not timed | 5.8M | 0.415 |

The worst times of Kinetic without lag and of the pipeline with lag fell in periods when the host was overloaded. The
shallow model misses narrowly, and would probably reach the target in a longer run. "Heads alone" ignores true and interim
gradients alike.

Kinetic's settings that differ from the defaults:

| Setting | Value |
| --- | --- |
| `limits.max_staleness_steps` (K) | 200 |
| `predictor.hidden_width`, `transport_weight` | 96, 0.1 |
| `training.microbatches_per_step`, `learning_rate`, `betas`, `lookahead_steps` | 16, 0.003, (0.95, 0.99), 3 |

Under moving lag its goodput is 61% (59%) of the fluid bound for that K (`benchmarks/fluid.py`), and the median true gradient
takes 3.4 s to return, against 1.0 s without lag. The other schedules of the `lag` suite, and lag by CPU contention, have
not been timed with this engine.

## Quality with late gradients

One run of the `late` suite: 48 worker processes, 10,000 steps of 128 frames of the same task, K = 600, and the middle stage
20x slower, so that the median true gradient is about 550 steps late.

| | Held-out loss |
| --- | --- |
| Kinetic `synthetic` at rate 0.001 | 0.378 |
| Backpropagation in one process, at rates 0.001 and 0.002 | 0.402 and 0.354 |
| The same with 4 stages | 0.620 and 0.562 |

That is 88% of backpropagation's gain over 4 stages, at its better rate. Its rows come from `benchmarks.quality.run`, which
draws other samples of the task. [learning.md](../docs/learning.md) has the other lagging positions and tasks, in one process.

## Against release 0.2.0

Release 0.2.0's speech task and tuned settings, alternating 50aaeb8 with 24c7812, whose `headline` and `6x4` suites define them.
The targets are 0.799 at 24 x 1 and 0.815 at 6 x 4. Cells are 0.2.0, then today's engine: the median (worst) of three seeds.

| Shape | Lag | Seconds to target | Frames/s | Final loss |
| --- | --- | --- | --- | --- |
| 24 x 1 | None | 17.3 (17.5); 17.7 (20.4) | 74,000; 69,000 | 0.774; 0.755 |
| 24 x 1 | Moving | 22.5 (26.4); 21.2 (22.1) | 61,000; 50,000 | 0.775; 0.773 |
| 6 x 4 | None | 11.0 (11.1); 9.2 (9.2) | 239,000; 180,000 | 0.787; 0.761 |
| 6 x 4 | Moving | 16.5 (never); 18.2 (19.5) | 167,000; 121,000 | 0.806; 0.782 |

The engine trains 7 to 28% fewer frames a second and learns more from each. The ranges of the times overlap in every row.

## Replicas and large stages

With one stage's machines always 4x slower, 6 x 4 keeps 81% (79%) of its lag-free goodput, because workers
[move](../docs/architecture.md). That is the `6x4` suite above with steps of 2,048 frames, over runs of about 40 s.

With two PyTorch stages of 20.8 million parameters and 8 replicas, on one core each of one machine, the passes take 90% of a
5.7 s step at 2,048 frames a replica, and 68% of a 1.9 s step at 512. Peak RSS is 2.3 GiB. Stages of 100 million parameters
train with 6.1 GiB. Each is one run of `python -m benchmarks.stage_size`, the first with `--replicas 8 --frames 2048 --steps 14`.

## Roofline

For one frame at a middle stage of the headline's model:

| Cost | Kinetic | Backpropagation |
| --- | --- | --- |
| Matrix products | 80 kFLOP: 41 in the block, 39 in the head | 25 kFLOP |
| Bytes sent: activations and gradients | 192 in bfloat16, with the early gradient | 256 in float32 |
| Arithmetic limit of 24 cores at 65 GFLOP/s each | 810,000 frames/s | 2,600,000 frames/s |
| Measured without lag | 23% of the limit | 2% (the pipeline) |

At the measured rate a stage sends 36 MB/s, so arithmetic is the tighter limit. A middle stage is 88% busy, and 78% of that
time is in the model and the optimizer, where products this small leave much of it to element-wise passes. One process
reaches about 60% of one core's limit. Kinetic needs 3.3 times its arithmetic for a frame and 1.5 times its frames.

## Where Kinetic loses

- A model that fits one core trains sooner there than on 24 cores under moving lag, and only twice as slowly without lag.
- Lag costs either rate or quality. K = 200 holds about one second of work, so a 2 s slowdown stalls the chain. A large K keeps
  most of the rate, but the stages then learn from old gradients.
- The defaults are not the best settings for this task. With the default K of 2,000 and the default head, tuning runs of 4 to
  8 million frames ended at 0.40 under moving lag. They preceded early gradients, and were not repeated.
- With 24 stages of 1 replica, no machine can move to a stage that is always slow, and the chain runs at that stage's rate.

## Method

- **Hardware.** Virtual machines with 32 AMD EPYC (Zen 3) vCPUs. Every system gets the same 24, with one BLAS thread a process.
  Kinetic runs with fsync and 3 durable copies, and every run passed the audit. Kinetic and the pipeline alternated within
  each seed at commit fb8eb0e. The other rows ran on another such machine or, if untimed, on a shared one. The 65 GFLOP/s is an
  earlier measurement of this processor with 24 cores busy.
- **Task.** Ten classes from a random six-layer tanh network of 16 inputs. Tuning used other rows and another seed
  (`task_shards --purpose tune`, `python -m benchmarks.tune`). Every system starts from the same weights and uses AdamW.
- **Target.** The lowest loss that Kinetic, the pipeline and one process reached in every seed. The planned target was 0.28, which
  the pipeline missed in all three. The time is the first crossing of 20 snapshots' interpolated losses, evaluated after the
  run. Each system has its own step size, rate and frame budget ([the journal](benchmark-tuning.md)).
- **Clock.** Start-up is excluded for all. A snapshot of Kinetic counts once every stage's part of it is saved.
- **Peers.** The pipeline runs GPipe with steps of 4,096 frames and messages of 1,024, or 2,048 under lag. 1F1B and the
  interleaved zero-bubble schedule need smaller messages, and had under a third of its rate. Data parallel makes one all-reduce of
  a flat gradient a step. All have fused AdamW, no saving, and MKL's vendor check overridden.
- **Lag.** A separate process applies a SIGSTOP/SIGCONT duty cycle with a 10 ms period, from the same seeded schedule. It leaves
  a process somewhat less than a quarter of its speed (`python -m benchmarks.duty_cycle`). The single process is one of the 24
  machines, so it is slowed for 1/24 of the time. `lag_method=contention` shares the process's core with busy processes instead.
