# Results and method of release 0.3.0

The peers used plain AdamW, and Kinetic lent workers instead of keeping standbys.

## Seconds to a held-out loss of 0.23

24 x 1 at width 32, with Kinetic's default limits and predictor. A cell with parentheses is the median of three seeds and (the
worst); any other is one run. A time marked ~ is an [estimate](#method).

| System | No lag | Moving 4x lag, by signals | By contention |
| --- | --- | --- | --- |
| Kinetic | **29** (30) | **85** (not reached) | **71** (not reached) |
| One plain PyTorch process | 101 (102) | ~104 | ~104 |
| Kinetic `backprop` with AdamW | ~60 | ~148 | ~94 |
| PyTorch data parallel | 60 | ~154 | ~209 |
| PyTorch pipeline | 111 | 179 | Not reached: 0.231 at 153 |
| Kinetic `delayed`, K = 2, with look-ahead and SOAP | Not reached | Not run | Not run |

| Run | Frames | Thousand frames/s | Final loss |
| --- | --- | --- | --- |
| Kinetic, no lag | 8M | 264 (254) | 0.219 (0.220) |
| Kinetic, signals | 11.5M | 137 (132) | 0.225 (0.231) |
| Kinetic, contention | 10.5M | 148 (144) | 0.229 (0.233) |
| One process | 6.8M | 65 (65) | 0.220 (0.221) |
| Pipeline: no lag; signals; contention | 15M | 133; 83; 98 | 0.224; 0.228; 0.231 |
| Data parallel: no lag; signals; contention | 15M; 1.5M; 1M | 244; 96; 71 | 0.224; 1.072; 1.173 |
| `backprop`: no lag; signals; contention | 1.5M; 0.6M; 1.5M | 246; 100; 157 | 1.072; 1.644; 1.072 |
| `delayed`: no lag; signals | 8.2M; 1M | 304; 113 | 0.314; 0.969 |
| Control: a quarter of the depth, one process | 22M | not timed | 0.264 (best 0.253) |
| Control: heads alone, without true or interim gradients | 8.5M | not timed | 0.417 |

![Held-out loss against wall time, seed 0 of each system](performance-0.3.0.png)

Lag makes Kinetic's time 2.9x as long by signals and 2.4x by contention. The window in front of a lagging stage opens after
0.10 s, and the stage sheds its head after 0.12 s. The median true gradient then takes 2.9 s to return, against 0.14 s without lag.

## Replicas

6 x 4 at width 64 on the same task, in steps of 4,096 frames, one run each. Other stages [lend workers](../docs/architecture.md#standbys) to
the one that lags. The run with lag that moves every 30 s contains only one move.

| 4x lag | Seconds to 0.28 | Thousand frames/s | Final loss (frames) |
| --- | --- | --- | --- |
| None | 25 | 475 | 0.259 (13M) |
| Moving every 30 s, by signals | 36 | 358 | 0.264 (13.5M) |
| Moving every 2 s, by contention | 36 | 369 | 0.263 (14M) |
| Moving every 2 s, by signals | 45 | 319 | 0.261 (15.5M) |
| None, one plain PyTorch process, three seeds | 63 (63) | 89 | 0.271 (5.8M) |

## Earlier releases

Default settings, 600,000 generated frames, no lag, three alternating runs of 3 to 8 s. Cells are thousand frames a second as the
median and (the worst), and the median final loss.

| Shape | 0.3.0 | Commit 480e38d | 0.2.0 |
| --- | --- | --- | --- |
| 12 x 1 | 102 (102), 1.642 | 92 (87), 1.742 | 96 (95), 1.810 |
| 24 x 1 | 96 (94), 1.626 | 80 (80), 1.690 | 82 (81), 1.730 |
| 6 x 4 | 183 (164), 1.722 | 127 (122), 1.799 | 165 (154), 1.919 |
| 3 x 8 | 193 (184), 1.882 | 130 (118), 1.916 | 178 (166), 2.080 |

At 12 x 1 and 6 x 4 the ranges of 0.3.0's and 0.2.0's rates overlap.

## Roofline

For one frame at a middle stage of the 24-stage model:

| Cost | Kinetic | Backpropagation |
| --- | --- | --- |
| Matrix products | 68 kFLOP: 41 in the block, 27 in the head | 25 kFLOP |
| Bytes of activations and gradients sent | 96 in int16 and int8 | 256 in float32 |
| Arithmetic limit of 24 cores at 65 GFLOP/s each | 960,000 frames/s | 2,600,000 frames/s |
| Measured without lag | 27% of the limit | 5% (the pipeline), 9% (data parallel) |

A stage sends about 25 MB/s, so arithmetic is the tighter limit. A middle stage is 86% busy, and 72% of that time is in the
model and the optimizer. At this size, Python takes about as long as the compiled passes. The first stage also reads the data,
is 98% busy, and sets the rate. One process reaches about 60% of one core's limit.

## Where Kinetic loses

- A model that fits one core trains nearly as soon there as on 24 cores under moving lag. Kinetic needs 2.7 times its arithmetic
  for a frame, and 1.2 to 1.7 times its frames.
- Lag costs quality as well as rate: 35 to 45% more frames at 24 x 1, and up to 20% more at 6 x 4.
- With one replica, no worker can be lent to a stage that is always slow, and the chain runs at that stage's rate.

## Method

- **Hardware.** Virtual machines with 32 AMD EPYC (Zen 3) vCPUs. Every system gets the same 24, with one BLAS thread a process.
  Kinetic runs with fsync and 3 durable copies, and every run passed the audit. The peers, Kinetic's lag-free runs at 24 x 1
  and its lagged ones ran on three such machines, so they did not alternate. The host withheld about 4% of the processor time of
  the pipeline's run under contention.
  The 65 GFLOP/s is a separate measurement of this processor with 24 cores busy.
- **Task.** Ten classes from a random six-layer tanh network of 16 inputs. Tuning used other rows and another seed
  (`task_shards --purpose tune`, `python -m benchmarks.tune`). Every system starts from the same weights and uses AdamW, with its own
  step size, rate, weight decay and frame budget (`benchmarks/suites.toml`, [the journal](benchmark-lag.md)).
- **Target.** It was fixed before the reported runs. The time is the first crossing of 25 snapshots' interpolated losses,
  evaluated after the run. The learning rate decays to zero, so the crossing lies near the end of a budget. Kinetic's runs last 27 to 87 s. The heads-alone
  control used a learning rate of 0.002 and int8 activations.
- **Estimates.** A synchronous system's loss does not depend on timing. Its estimate is the frames that data parallel needed without
  lag, over the rate of one run of 6 to 16 s. A second `backprop` run under signals, on a busy host, had half of that rate.
  At this step size `backprop` defaults to SOAP, which needs fewer frames and was not timed.
- **Clock.** Start-up is excluded for all. A snapshot of Kinetic counts once every stage's part of it is saved.
- **Peers.** The pipeline runs GPipe with steps of 16,384 frames and messages of 1,024, or 4,096 under signals and 2,048 under
  contention. 1F1B and the interleaved zero-bubble schedule need smaller messages. They had under a third of its rate at steps of
  4,096, and are untimed at 16,384. Data parallel makes one all-reduce of a flat gradient a step. All have fused AdamW, no saving,
  and MKL's vendor check overridden.
- **Lag.** A separate process applies a SIGSTOP/SIGCONT duty cycle with a 10 ms period, from the same seeded schedule. It leaves
  a process less than a quarter of its speed (`python -m benchmarks.duty_cycle`): Kinetic's passes take about 7 times as long.
  `lag_method=contention` shares the process's core with three busy processes instead, and they take 4.6 times as long. The single
  process counts as one of the 24 machines, so its estimate assumes that it is slowed for 1/24 of the time.
