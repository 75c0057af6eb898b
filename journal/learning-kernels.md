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

**Fused kernels were rejected at first.** A Numba version of the norm's backward pass is four times faster (6 against 27 us at
64x512), but Numba takes the process from 35 to 201 MiB, against a limit of 80. A throwaway C++ version of the whole
rule ran five times faster at 32x128, which bounds what fusion could gain for small batches.
They were adopted later: see `compiled-kernels.md`.

## The first stage

The first stage was 100% busy and the others 65%. With 440 features at 64 x 512 it did 231 MFLOP against 115, and
gathered 900 kB of random rows twice. The figures from here on are ratios of CPU time, with the variants interleaved in
one process: on the busy machine, separate runs of the same code differed by up to 40%.

| Change | Gain by itself at the first stage |
|---|---|
| Stash the projection, so that the late pass does not repeat it | 9% |
| Gather with a software prefetch four rows ahead | 188 against 356 us a gather |
| Stash the features in bfloat16 instead of gathering them again | 4%; costs 450 kB a batch |

Prefetch distances of 1 to 8 rows, and a separate prefetch of each row's pages, all gave 175 to 190 us; none gave 280.
The guess that address translation dominates was therefore wrong, or prefetching already hides it.

The first stage still takes about twice a middle stage's time. Its three products with the features (projection, update
term, feedback term) are 87 MFLOP, and the rule needs each of them, so 1.76 times is the floor. Not built: bfloat16 dot
products for those three. They exist on few processors, and a fair peer would get mixed precision too.

The protocol holds a stash until every stage has saved the batch, long after the backward pass. The backward pass
therefore frees the stash's results, and a repeated pass recomputes them.

## Stashed against recomputed activations

`training.stash_activations` keeps the hidden layer in bfloat16 and saves one product of ten.

| | 64 x 64 | 64 x 512 | 256 x 512 |
|---|---|---|---|
| Numerics, stashed over recomputed | 0.99 to 1.04 | 0.95 to 1.00 | 0.95 to 0.96 |
| Frames/s of a 4 x 1 run, recomputed (seeds 0, 1, 2) | | 87,986, 99,831, 89,697 | 16,771, 18,729, 16,160 |
| The same, stashed | | 103,347, 87,446, 92,067 | 15,880, 17,812, 16,054 |

The loss is the same (table below). The guess from the FLOP count was 7 to 11%. In a whole run the gain disappears, and
at width 256 the stash lost all three pairs; the likely cause is that it is written to and read from main memory. It also
adds about 40% to a buffered batch at width 64, which leaves less buffer for lag. The default stays recomputation.

## Stashed against current weights

`training.backward_weights = "current"` saves decoding the old version: 1 to 3% of the numerics at 512 rows and 6% at 64.
Held-out loss from `benchmarks.quality.run` with 12 stages of width 32, 4,000 steps, delay 100 and seeds 0, 1 and 2:

| | Speech | Depth |
|---|---|---|
| 069e239 | 0.969, 1.003, 0.964 | 0.604, 0.589, 0.602 |
| Compiled kernels | 0.979, 0.995, 0.980 | 0.599, 0.591, 0.602 |
| ... with stashed activations | 0.979, 0.999, 0.972 | 0.593, 0.587, 0.600 |
| ... with current weights | 1.010, 1.013, 1.018 | 0.682, 0.666, 0.686 |

Current weights cost 2 to 4% of loss on speech and 13 to 14% on the depth task. The default stays `stashed`.

## By time to target loss

24 x 1, speech, moving 4x lag, 1.7M frames, on 32 AMD EPYC (Zen 5) vCPUs; median (worst) of three alternating runs.

| Choice | Seconds to 0.799 | Frames/s | Final loss |
|---|---|---|---|
| Defaults | 17.5 (18.8) | 87,000 | 0.790 |
| float32 on the wire | 19.0 (21.4) | 82,600 | 0.779 |
| Stashed activations | 19.0 (19.0) | 85,500 | 0.791 |
| Current weights in the late pass | never | 89,400 | 3.339 (3.431) |
| NumPy kernels (0564123) | 26.3 (28.4) | 56,900 | 0.781 |
| Fused kernels alone (35d6d05) | 19.6 (21.9) | 74,200 | 0.778 |

Wrong guess: one process had put the cost of current weights at 2 to 14% of the loss. On the engine, where lag makes the
delay jump by about 1,000 steps, all three runs ended at chance. The cause was not traced.
