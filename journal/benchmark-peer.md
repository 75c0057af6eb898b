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
