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
