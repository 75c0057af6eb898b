# Stage kernels

Times are for one middle stage's whole cycle (load weights, forward, head, late backward, step), from
`benchmarks/quality/kernels.py` on one core of a shared AMD EPYC (Zen 5). The machine was busy, and repeats differed by
up to 60%; the figures are from the quieter repeats. A shape is width x rows.

**Roofline.** With hidden size 2W the block takes ten matrix products of 4 W^2 FLOPs a row: two forward, three for the
update term, and five in the late backward pass, of which one is recomputation. The head adds three passes over its
weights. At 256x512 that is 1.57 GFLOP, or 8.4 ms at the core's 187 GFLOP/s. Six measurements gave 55, 56, 58, 59, 61
and 65% of the GEMM rate (12.8 ms at best), so the goal of 60% is met only on a quiet core. The rest is NumPy's
element-wise passes, the 1 ms step, and products of these shapes running below the peak rate.

| Choice | Alternative | Gain by itself |
|---|---|---|
| Stash the batch's update term in bfloat16 | Recompute the head in the late pass (done when backlogged) | 1.40 against 1.85 ms at 64x512; 13.5 against 15.8 ms at 256x512. Costs 8 W^2 bytes a batch. |
| No gradient matching | `match_weight = 0.1` | 1.47 against 2.07 ms at 64x512; 12.8 against 15.9 ms at 256x512 |
| Recompute the hidden activations | Stash them (not built) | Recomputing takes 0.10 ms at 64x512 and 1.5 ms at 256x512, 7 and 11% of the cycle. A stash would be six times the payload. |
| Stashed weights in the late pass | Current weights | Loss 0.409 against 0.496 (depth) and 0.806 against 0.843 (speech), at 24 stages and delay 500. Costs one bfloat16 version a step. |
| bfloat16 on the wire | float32 | Half the bytes, and the same loss (0.409 against 0.412; 0.806 against 0.813). It costs 10% of the cycle at 64x64 and under 5% at 512 rows. |
| Integer bfloat16 conversion | `ml_dtypes` | Encoding 64x512 takes 12 against 47 us, and decoding 9 against 22; 6 to 9% of the cycle at 64x64 |
| ReLU against an array of zeros | Against the scalar 0 | 8 against 35 us at 128x512; 1 to 5% of the cycle at 64x64 |
| Column means by a matrix-vector product | `einsum` | 7 against 10 us at 64x512 |
| Head of hidden size 128 at width 256 | 256 (not timed) | The head takes 25 to 29% of a backpropagation cycle, and 40 to 58% at width 64 |

**Fused kernels were rejected.** A Numba version of the norm's backward pass is four times faster (6 against 27 us at
64x512), but Numba takes the process from 35 to 201 MiB, against a limit of 80. A throwaway C++ version of the whole
rule ran five times faster at 32x128, which bounds what fusion could gain for small batches.
