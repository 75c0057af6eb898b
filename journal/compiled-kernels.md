# Compiled kernels

**Problem.** With 24 processes sharing caches and hardware threads, a middle stage's numerics took 2.9 ms at 64 x 512
(width x rows), against 1.1 ms at the GEMM rate, and 24.7 against 15 ms at 256 x 512. The difference was NumPy's
temporaries, about 25 passes in the optimizer step, and copies of the terms. Numba had been rejected because importing it
takes a worker from 35 to 201 MiB.

All figures are from a busy AMD EPYC (Zen 5). Separate runs of the same code differed by up to 40%, so the ratios come
from variants that were interleaved in one process.

## Loading machine code without Numba

| Option | Result |
|---|---|
| Load a cached object file with llvmlite in each worker | 50 MiB more RSS |
| **Load it in the supervisor, before the fork** | 5 MiB more in a child, because a fork does not map the parent's clean library pages |
| A relocating loader of our own | Not built: it needs code for each architecture |
| Link a shared library | Not built: users would need a linker |

At 4 x 1 with 4 MiB buffers, workers went from 46 to 56 MiB to 53 to 64 MiB, and the supervisor from 47 to 99 MiB.
Compiling takes 6 to 9 s and loading 0.1 s. The entry points are CPython built-in functions that take arrays through the
buffer protocol: a call costs about 0.4 us, checks every argument and keeps the GIL.

## Gains

CPU time of a cycle, relative to 069e239; ranges cover the repeats.

| Step | 64 x 64 | 64 x 512 | 256 x 512 | First stage, 64 x 512 |
|---|---|---|---|---|
| Stashed projection (300c6e2) | | | | 0.91 |
| Fused kernels, aligned scratch arrays, terms summed in place, explicit transposition (35d6d05) | 0.61 to 0.62 | 0.71 | 0.86 to 0.91 | 0.68 to 0.72 |
| Matrix products in place, stashed features (1ac79d7) | 0.61 to 0.63 | 0.59 to 0.63 | 0.81 to 0.92 | 0.58 |

| Change, by itself | 64 x 64 | 64 x 512 | 256 x 512 |
|---|---|---|---|
| Transposing the right operand before an OpenBLAS product | 9% | 6% | 4% |
| The compiled product instead of OpenBLAS | 8% | 19% | 9 to 13% |

Real 4 x 1 runs on speech at width 64, with only the numerics changed, went from 68,000 and 70,000 frames/s to 110,000 and
99,000. Their held-out loss was 0.854 and 0.850 against 0.845 and 0.848, at a round trip of 200 against 166 ms, which is
nearly twice the steps. At an equal delay of 30 steps in one process, five seeds gave 0.857 against 0.861 on average.

## The matrix product

On a quiet core OpenBLAS ran the width-64 products at 133 to 151 GFLOP/s, and at about 100 with a transposed right operand.
The first conclusion was that a product of our own would gain little. That was wrong for a core whose other hardware
thread is busy, where OpenBLAS fell to about 70. It packs both operands and zeroes the result, and at these sizes an
operand is reused too few times to repay that. GFLOP/s of prototypes on such a core:

| Product (M x K x N) | OpenBLAS | 6 x 64 tile, in place | The same, right operand packed | 4 x 64, in place | 8 x 32, in place |
|---|---|---|---|---|---|
| 128 x 65 x 512 | 70 | 89 | 79 | 90 | 86 |
| 64 x 512 x 128 | 72 | 95 | 75 | 96 | 91 |
| 512 x 440 x 64 | 74 | 99 | 95 | 98 | 93 |
| 512 x 256 x 512, left transposed (quieter) | 118 | 148 | 138 | 108 | 115 |

The 6 x 64 tile also applies the ReLU, its mask or a residual before it stores. It loses to OpenBLAS once a transposed
left operand exceeds the L2 cache (115 against 152 at 512 x 1024 x 512), so such products go to BLAS. So do all products
without AVX-512, where the tile does not fit the registers. The tests also pass with the kernels compiled for Haswell and
for baseline x86-64; ARM is untested. The bias gradient is a row sum, because a 65th column would cost a tile of its own.

## What failed or was left out

- Prefetching a tile's output and operand rows before its loop: no gain (0.83 against 0.81 of the OpenBLAS cycle).
- Running a whole pass on tiles of 64 to 128 rows, to stay in L2: not built. The element-wise kernels cost no less a row
  at 128 rows than at 512, so only call overhead would have been saved.
- At 64 x 64 more than half of a cycle is Python, spread over some 40 functions of at most 4% each. Only moving a
  whole pass into compiled code would remove it, and the PyTorch adapter's losses need the head's steps in Python.
- Row counts that are not a multiple of 16, as with clips, leave rows unaligned and the products up to 30% slower.
