# Making the PyTorch peer fast

The stock peer was bound by overhead and by MKL, so a win over it would have meant nothing. Single runs, 24 x 1, width 64,
Zen 3, in thousands of frames a second unless stated.

| Option | Result | Kept |
| --- | --- | --- |
| Override MKL's vendor check | GEMM on Zen 5: 77 to 187 GFLOP/s (NumPy: 175). `MKL_ENABLE_INSTRUCTIONS` did nothing. Not measured alone on Zen 3. | yes |
| Microbatch of 64, 128, 256, 512 frames | step 1024: 10.8, 11.7, 12.6, 11.9; step 2048: 16.1, 20.3, 20.2, 19.6; step 4096: 19.2, 29.8, 33.9, 33.5 | 512 |
| 1F1B (needs 24 microbatches) | 44.1 against GPipe's 45.4 at 24 x 256 | no |
| Interleaved zero bubble | 23.9 against 1F1B's 28.2 at 24 x 128 | no |
| `torch.compile` | One block: 0.61 against 0.88 ms at 512 rows, 0.39 against 0.22 at 64. An 8-stage pipeline on a busy Zen 5: 62, 65, 82 against 46, 79, 81. At 24 stages it exceeded a 60 s timeout, so that shape is unmeasured. | no |
| One fixed core a process | 23.3 against 20.7 without lag, but 1.8 against 12.8 under lag. The lag-free peer may be 13% faster with it. | no |

The injector's period does not matter to the peer: 12.7, 12.8 and 12.5 at 4, 10 and 40 ms. A 4x slow stage costs it only
40% of its rate, because its stages are idle most of the time.

## torchft's DiLoCo

A synchronous peer pays for every slow process, so DiLoCo, whose quorum can leave one out, might be the strongest peer under lag.
These are single runs of torchft 0.2.0 on the tuning rows of the depth task: 24 processes, width 32, weight decay 0.1, linear decay, 32 quiet
cores. The target is 0.23. A step's frames are summed over the processes.

| Frames | Step | Rate | Steps a round | Outer rate 0.7, momentum 0.9: seconds, loss | 1.0 and 0.6 |
| --- | --- | --- | --- | --- | --- |
| 20M | 24,576 | 0.008 | 3 | 37, 1.321 | 39, 0.813 |
| 20M | 24,576 | 0.008 | 8 | 30, 0.442 | 30, 0.560 |
| 20M | 12,288 | 0.005 | 8 | 52, 0.276 | 46, 0.389 |
| 20M | 12,288 | 0.005 | 32 | 37, 0.374 | 36, 0.350 |
| 20M | 12,288 | 0.01 | 16 | 37, 0.279 | 37, 0.289 |
| 20M | 6,144 | 0.003 | 16 | **58, 0.231** | 59, 0.281 |
| 17M | 6,144 | 0.006 | 16 | 54, 0.259 | |
| 14M | 3,072 | 0.003 | 24 | 70, 0.256 | |

So without lag it is about as fast as plain data parallel. Under moving lag, with 17M frames, steps of 6,144 and a rate of 0.005:

| Join timeout | Steps a round | Result |
| --- | --- | --- |
| 0.02, 0.1 and 0.3 s | 16 | Unfinished after 130 s, with about 3 of 24 cores busy |
| 0.1 s | 24 | 82 s, 9.2M frames counted, loss 0.470 |

The guess that a short timeout makes lag cheap was wrong. Each change of the quorum rebuilds the Gloo group and heals the late
process, and that is the suspected cost; it was not profiled, and the three unfinished runs may have hung. Not tried: a timeout that waits for
everyone under lag, and whitening. torchft 0.2.0 does not import with opentelemetry-sdk 1.46.

## The same optimizers for every system

Only Kinetic whitened its steps, so the comparison measured the optimizer. The peers now step with Kinetic's compiled AdamW, SOAP and whitening.
On three stages one process ends within 0.2% of Kinetic's `backprop` with each of them. A synchronous system's loss does not depend on timing, so 36 runs
of one process on the tuning rows stand for the pipeline and data parallel. Single runs, weight decay 0.2, linear decay:

| Step | Frames | Optimizer | Best rate | Loss |
| --- | --- | --- | --- | --- |
| 8,192 | 4M | AdamW with whitening | 0.02 | 0.336 |
| 8,192 | 4M | SOAP | 0.02 | 0.311 |
| 8,192 | 4M | SOAP with whitening | 0.03 | 0.288 |
| 2,048; 4,096 | 3.6M; 4.1M | The same, betas (0.9, 0.99), 3 times the rate at the output layer | 0.009; 0.016 | 0.214; 0.219 |
| 8,192; **16,384**; 32,768 | 5.6M; **8M**; 12M | The same | 0.028; **0.03**; 0.03 | 0.215; **0.220**; 0.236 |

AdamW had needed 15M frames at 16,384. A look-ahead (0.360 against about 0.275) and a first beta of 0.6 (0.342) were worse. A first attempt ran 32 processes with whole
steps as one pass, and all 64 trials exceeded 140 s. A pass now has at most 1,024 rows.

Thousand frames a second on 24 quiet cores, from single runs of 1 to 20 s:

| System | Step | No lag | Moving lag, by signals | By contention |
| --- | --- | --- | --- | --- |
| Data parallel, Gloo's ring, whitened AdamW | 4,096; 16,384 | 63; 227 | 24; 73 | |
| Data parallel, sharded, whitened SOAP | 8,192; 16,384 | 248; 396 | 77; 117 | 123; 179 |
| Pipeline, whitened SOAP, best message size | 8,192; 16,384 | 71; 116 | 50; 75 | |

The ring took 64 ms a step at any step size. With two all-to-all exchanges and one shard of the optimizer on each rank, a step of 8,192 takes 32 ms.
These rates and budgets imply about 20 s for data parallel without lag and 68 s under signals. Runs to the target took 18 and 56 s, and the pipeline's 60 and 98 s instead of the estimated 69 and 107.

### Why DiLoCo timed out

Each change of the quorum builds a new Gloo group, which took 0.2 s at the start and about 2 s with a slowed member. Single runs of 1.2M frames under moving lag,
with steps of 6,144 and 16 steps a round:

| Join timeout | Seconds | Quorums | Seconds in building groups, at the first rank to finish | Frames counted a second |
| --- | --- | --- | --- | --- |
| 0.05 s | 19.5 | 6 | 0.6 | 33,000 |
| 0.5 s | 23.9 | 8 | 16.3 | 48,000 |
| 5 s | 12.1 | 1 | 0.2 | 97,000 |

So the three unfinished runs were probably slow and not hung: at these durations 17M frames take 280 to 340 s. The time at 0.05 s is not explained by that
rank's own groups, and was not traced. The best timeout waits for everyone, and the loss then does not depend on timing.

It was tuned in 22 runs of one process that steps the 24 replicas in turn, nearly all with 10M frames, steps of 12,288, whitening and SOAP:

| Inner first beta | Steps a round | Outer rate, momentum | Loss |
| --- | --- | --- | --- |
| 0.9 | 4; 8; 16 | 0.7, 0.9 | 0.727; 0.313; 0.329 |
| 0.9; 0.7; 0.4; 0 | 8 | 1, 0.8 | 0.445; 0.248; 0.259; 0.286 |
| 0.4 | **4** | 1, 0.8 | **0.237** |

The inner and the outer momentum compound, which the earlier tuning had missed. The suite's 11.5M frames are extrapolated from the last row.

## A Conformer task that needs its depth: not found

`benchmarks/sequence_task.py` makes the six-layer teacher mix neighbouring frames. After 800,000 frames, 12 blocks of width 64 ended at 0.949 and
3 blocks at 0.937, in one run each. At that budget both are limited by data, and 3 blocks reach 0.781 with twice the frames. Narrower blocks and a longer job are untried.
