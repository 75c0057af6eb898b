# True gradients for a declared sample of rows

The late backward pass is about half of a replica's work. Sampling whole batches would need holes in the `fed_back` ledger
and new cases at K. Sampling the leading rows of every batch needs no change to the protocol, since rows are already
shuffled: the last stage returns only those columns, and each stage scales its feedback term to the whole batch.

24 x 1, speech, moving 4x lag, the headline's settings, seeds 0, 1 and 2, alternating, on 32 AMD EPYC (Zen 5) vCPUs. Every
run passed the audit.

| `predictor.feedback_fraction` | Frames/s | Final loss | Seconds to 0.799 |
|---|---|---|---|
| 1 | 57,064, 58,758, 64,376 | 0.767, 0.786, 0.791 | 19.3, 19.3, 21.7 |
| 0.25 | 66,359, 70,395, 75,659 | 0.779, 0.791, 0.807 | 17.8, 19.9, not reached |

The guess was 1.8x the rate; it is 1.18x. The likely reasons are that the first stage, which limits the chain, still reads
every row twice, and that a sampled pass recomputes the head instead of using the stashed update term. The noisier bias
costs about 0.01 of loss, which cancels the gain. The default stays 1.

## A cheaper sampled pass

Both causes are removed. The forward pass stashes the gradient that it descended for the sampled rows, and the first
stage stashes their features, so the late pass runs neither the head nor the data set. The stash also fixes a small
error: the transport penalty's curvature was recomputed from the sample, not from the whole batch as in the update term.
Numerics of one cycle at a fraction of 0.25, relative to a fraction of 1, interleaved in one process:

| Stage, width x rows | 069e239 | Now |
|---|---|---|
| Middle, 64 x 64 | 1.06 | 1.00 |
| Middle, 64 x 512 | 0.88 | 0.82 |
| First, 64 x 512 | 0.85 | 0.82 |
| Middle, 256 x 512 | 0.78 | 0.72 |

The late pass is 35 to 40% of a cycle and not half, so no fraction can save more than that.

With that pass and the compiled kernels, in the `tradeoffs` suite (24 x 1, moving lag, median and worst of three), a
fraction of 0.25 reaches 0.799 in 13.6 s (14.0) against 17.5 s (18.8), at 110,000 against 87,000 frames/s and a final loss
of 0.782 (0.798) against 0.790 (0.791). It now wins on speech. The default stays 1, because speech needs little of the true
gradient, the depth task has not been run with a sample, and PyTorch models cannot use one.
