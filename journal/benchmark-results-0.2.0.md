# Results of 0.2.0's engine and rule

This is the performance page of release 0.2.0. Its speech task does not need 24 stages, and it was tuned and reported on the
same held-out set. The suites that it names are in that release's `benchmarks/suites.toml`.

At 24 stages, with one stage 4x slower and the lag moving every 2 s, Kinetic reaches the target loss 4.1x sooner than
`torch.distributed.pipelining` and 2.9x sooner than its own `backprop` rule. Without lag it is 2.6x sooner than the
PyTorch pipeline. Runs on separate machines are in [scaling.md](../docs/scaling.md).

```sh
python -m benchmarks.compare                              # a small comparison on 4 cores, with generated data
python -m benchmarks.compare headline --data data/digits  # also: 12x2, 6x4, wide, unstacked, context,
                                                          # lag, lag-replicas, tradeoffs
python -m benchmarks.roofline "system=synthetic data_path=data/digits"
```

They need Linux, the `torch` and `dev` extras and a C compiler. [The spoken-digit example](../examples/spoken_digits/README.md)
creates `data/digits`. `compare` writes `results.jsonl`, `table.md` and `loss.png` under `runs/`. Cells below are the median
of three seeds and (the worst); "never" is a run that ended above the target.

## Seconds to target loss

| Shape, width | Target | Lag | Kinetic `synthetic` | PyTorch pipeline | Kinetic `backprop` |
| --- | --- | --- | --- | --- | --- |
| 24 x 1, 64 | 0.799 | none | **18.4** (27.5) | 48.2 (76.8) | 33.8 (34.5) |
| | | moving | **21.5** (37.6) | 87.9 (107.8) | 62.9 (65.8) |
| 24 x 1, 64; 64 frames a message | 0.799 | none | **28.9** (29.1) | 65.8 (67.6) | not measured |
| | | moving | **37.8** (38.0) | 211.9 (219.3) | not measured |
| 24 x 1, 256 | 0.879 | none | **34.3** (39.3) | 64.9 (66.4) | not measured |
| | | moving | **39.0** (44.5) | 129.5 (133.3) | not measured |
| 12 x 2, 64 | 0.782 | none | **15.3** (18.3) | 36.5 in one run | 22.7 (never) |
| | | moving | **19.1** (never) | 65.2 in one run | 51.1 in one run |
| 6 x 4, 64 | 0.815 | none | **9.7** (10.1) | 15.9 (16.9) | 10.3 (12.8) |
| | | moving | **16.5** (never) | 28.7 (29.5) | 26.0 (26.9) |

The worst runs of `synthetic` and PyTorch in the first two rows are one seed, during which the host was overloaded. In that
seed, under moving lag, Kinetic was 2.9x sooner than PyTorch and 1.6x sooner than `backprop`. At 12 x 2 the target is
within the spread of the final losses: PyTorch's other two runs ended at 0.789 and 0.801, after at least 35.9 s without lag
and 66.1 s with it.


| 24 x 1, width 64 | Lag | Seconds to target | Frames/s | Final loss |
| --- | --- | --- | --- | --- |
| Kinetic `synthetic` | none; moving | see above | 70,000; 65,400 | 0.781; 0.783 |
| PyTorch pipeline | none; moving | see above | 33,900; 19,500 | 0.784 |
| Kinetic `backprop` | none; moving | see above | 34,800; 19,000 | 0.786 |
| `synthetic` at the [baseline commit](baseline.md), 2.5M frames | moving | 51.7 (never) | 42,700 | 0.785 |
| `synthetic` at release 0.1.0, alternating with 23.7 (24.7) s and 53,200 frames/s for today's | moving | 25.4 (26.4) | 50,700 | 0.785 |
| PyTorch data parallel, one run with the default betas | none; moving | 32.2; 87.9 | 59,800; 22,000 | 0.791 |
| Kinetic `delayed` at release 0.1.0, one run | none; moving | never | 70,300; 32,800 | 0.816; 0.811 |

## Goodput under lag

Kinetic `synthetic`, width 64, batches of 512 frames, K = 2000, runs of about 20 to 45 s. The round trip runs from the first
stage's forward pass to its true gradient.

| Shape | Lag | Frames/s | Final loss | Of fluid bound | Round trip p99, s |
| --- | --- | --- | --- | --- | --- |
| 24 x 1 | none | 107,400 | 0.745 | | 0.66 (0.86) |
| | `moving`: 4x | 90,200 | 0.768 | 90% (76%) | 8.9 (8.9) |
| | `mild`: 1.5x, moving | 109,400 | 0.760 | 102% (85%) | 1.0 (1.2) |
| | `heavy_tailed`: Pareto factors and durations | 76,500 | 0.767 | 92% (71%) | 11.6 (15.0) |
| | `clip_lengths`: Pareto microbatch sizes | 86,500 | 0.763 | 81% (74%) | 0.86 (1.1) |
| | `slow_stage`: always 4x | 25,600 | 0.846 | 54% (53%) | 21.2 (21.2) |
| | `restart`: SIGKILL every 15 s | 104,800 | 0.746 | 98% (90%) | 1.3 (1.7) |
| 12 x 2 | none | 181,300 | 0.753 | | 0.56 (0.56) |
| | `moving` | 147,700 | 0.768 | 98% (83%) | 8.9 (8.9) |
| | `mild` | 183,500 | 0.746 | 102% (99%) | 0.79 (0.79) |
| | `heavy_tailed` | 132,900 | 0.763 | 96% (90%) | 9.7 (10.6) |
| | `clip_lengths` | 138,900 | 0.777 | 77% (76%) | 0.51 (0.51) |
| | `slow_stage` | 53,600 | 0.836 | 71% (70%) | 15.0 (16.4) |
| | `restart` | 191,900 | 0.768 | 106% (102%) | 0.94 (0.94) |
| | `slow_leader`: always 10x | 172,400 | 0.755 | 102% (100%) | 2.9 (3.2) |
| | `slow_follower`: always 10x | 196,100 | 0.755 | 116% (106%) | 1.0 (1.1) |
| 6 x 4 | none | 389,600 | 0.785 | | 0.56 (0.56) |
| | `moving` | 264,200 | 0.795 | 86% (84%) | 5.3 (10.6) |
| | `mild` | 353,000 | 0.792 | 97% (94%) | 0.79 (0.86) |
| | `heavy_tailed` | 289,800 | 0.782 | 92% (89%) | 8.2 (11.6) |
| | `clip_lengths` | 306,000 | 0.786 | 79% (78%) | 0.51 (0.51) |
| | `slow_stage` | 100,900 | 0.877 | 63% (62%) | 15.0 (15.0) |
| | `restart` | 393,200 | 0.769 | 101% (96%) | 0.79 (0.86) |
| | `slow_leader` | 379,700 | 0.788 | 91% (90%) | 3.4 (3.8) |
| | `slow_follower` | 418,300 | 0.784 | 100% (98%) | 0.86 (0.94) |

The fluid bound (`benchmarks/fluid.py`) estimates each stage's capacity from its CPU time in a run without lag. The
machine's speed varies by about 10% between runs, so a share can exceed 100%; the `slow_leader` and `slow_follower` rows
have their own lag-free runs, of 185,300 and 417,000 frames/s. The bound takes the lag factors at face
value, but on this machine the injector leaves a plain NumPy loop 96% of its nominal share at 1.5x, 77% at 4x and 46% at
10x (`python -m benchmarks.duty_cycle`).

## Design choices

24 x 1 under moving lag, 1.7M frames. [sizing.md](../docs/sizing.md#replicas) compares leader, tree and sharded reduction.

| Change | Seconds to 0.799 | Frames/s | Final loss |
| --- | --- | --- | --- |
| None | 17.5 (18.8) | 87,000 | 0.790 |
| A quarter of the true gradients | 13.6 (14.0) | 110,100 | 0.782 |
| float32 on the wire | 19.0 (21.4) | 82,600 | 0.779 |
| Stashed activations | 19.0 (19.0) | 85,500 | 0.791 |
| Current weights in the late backward pass | never | 89,400 | 3.339 |
| Steps of 256 frames | 23.5 (25.2) | 64,600 | 0.775 |
| Steps of 1,024 frames | 18.0 (never) | 90,300 | 0.797 |
| K = 300 | 30.7 (32.9) | 48,100 | 0.785 |
| 32 MB of buffer | 55.5 (56.5) | 24,700 | 0.761 |
| 32 MB of buffer in memory, the rest spilled | 18.5 (19.1) | 84,600 | 0.786 |

## Roofline

For one microbatch of 64 frames at a middle stage, with 8 microbatches a batch:

| Cost | Width 64 | Width 256 |
| --- | --- | --- |
| Matrix products: 10 in the block (backpropagation needs 6), 9 in the predictor | 14.4 MFLOP | 196 MFLOP |
| bfloat16 activations and gradient sent | 16 KiB | 64 KiB |
| Data messages sent | 0.25 | 0.25 |
| Version file, written to 3 disks a commit | 0.39 MB | 5.1 MB |
| fsyncs: 11 a commit, at most 10 commits a second (2 at width 256) | 0.07 or fewer | 0.1 or fewer |

Arithmetic is the binding limit: at 113 GFLOP/s, a middle stage of width 64 allows 500,000 frames/s. On speech the first
stage also projects 440 features, which takes 1.76 times the FLOPs and lowers that to 285,000. One run each at 24 x 1:

| Width, frames a batch | CPU a batch | Numerics in isolation | GFLOP/s | Of GEMM rate, 24 cores busy | Time outside the numerics: middle stages (busy) | First stage (busy) |
| --- | --- | --- | --- | --- | --- | --- |
| 64, 64 | 1.01 ms | 0.40 ms | 14.2 | 12% of 117 | 37% (55%) | 29% (95%) |
| 64, 512 | 3.33 ms | 1.58 ms | 34.6 | 31% of 113 | 37% (57%) | 20% (98%) |
| 64, 512, generated data | 2.85 ms | 1.69 ms | 40.3 | 39% of 103 | 31% (77%) | 23% (93%) |
| 256, 512 | 25.7 ms | 18.7 ms | 60.9 | 52% of 117 | 17% (75%) | 19% (94%) |
| 256, 512, on Zen 3, two runs | 41.7 ms | 35.8 ms | 37.6 | 58% of 64; 55% of 70 | 12% (75%) | 14% (92%) |

The workers time their own model and optimizer calls, so cache misses inside those count as numerics. The rest includes
the disk and store threads. In the table's order, these short runs ended at held-out losses of 0.878, 0.781, 1.459, 0.932,
and 1.091 and 1.078.

## Where Kinetic loses

- With few stages a synchronous pipeline wastes little. At 6 x 4, `backprop` is about as fast without lag, and the lead
  under lag is below 3x.
- A stage that is always slow reaches 54 to 71% of its fluid bound. At 24 x 1 its passes take 2.5 times their usual CPU time in the
  injector's 2.5 ms slices.
- Uneven microbatches cost a fifth of the rate.
- The first stage limits the chain on speech, while the others are about 57% busy.
- Under moving lag, true gradients are several seconds late, and some runs end above the target.
- At width 256 the round trip's 99th percentile is 4.5 s without lag, because commits are a second apart.

## Method

- **Hardware.** Virtual machines with 32 AMD EPYC vCPUs: Zen 3 for the times to target, Zen 5 for the other sections. Every
  system gets the same 24, with one BLAS thread a process. Kinetic runs with fsync and 3 durable copies, and every run
  passed the audit. Systems alternate within each seed. The rows for width 256 and for 64 frames a message are from commit
  615ebcc, and the others from the source of 8e41e08.
- **Model and data.** The same initial weights, rows, AdamW and schedule shape, on 30-class speech frames. With replicas,
  every system uses look-ahead weights; at 24 x 1 none does, although they would lower PyTorch's best loss from 0.776 to
  0.753.
- **Target.** 1.03 x the best held-out loss of PyTorch on 1 million frames (300,000 at width 256). Each system then uses its
  own step size, learning rate and frame budget (`benchmarks/suites.toml`). The time is the first crossing of the
  snapshots' interpolated losses, evaluated after the run. Tuning and reporting use the same held-out set.
- **Clock.** Start-up is excluded for all. A snapshot of Kinetic holds each stage's first saved version past the same batch,
  and counts once the last of them is saved.
- **Peer.** GPipe with microbatches of 512 frames (64 or 128 where the row or the width calls for it), fused AdamW,
  preloaded data, no saving, and MKL's vendor check overridden. Kinetic stacks 8 microbatches of 64 frames into one
  message. At 64 frames a message under lag, 1F1B was 7 to 71% faster than GPipe in three short probes, and was not run in
  full. The peer would pack uneven clips into equal microbatches, so `clip_lengths` does not affect it.
- **Lag.** A separate process applies a SIGSTOP/SIGCONT duty cycle with a 10 ms period, from the same seeded schedule.
