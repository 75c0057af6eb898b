# Three plain recipes with five added lines

Each recipe got two imports, its optimizer and scheduler as options, and two one-line factories. It ran as a cluster job with etcd and 4 workers on one busy machine, with the default rule and
`global_clip_norm = 1`. The recipe's own code scored each export, and each job passed the audit. These are held-out losses of seeds 0, 1 and 2.

| Recipe | Plain PyTorch | Kinetic |
|---|---|---|
| whisper-tiny, 24 steps | 0.0151, 0.0043, 0.0033 | 0.0065, 0.0102, 0.0053 |
| Conformer with CTC from scratch, 600 steps, before the change below | 0.232, 1.619, 0.084 | 0.018, 0.050, 0.030 |
| distilgpt2 with tied embeddings, 30 steps, from 4.210 | 3.681, 3.694, 3.679; in Kinetic's data order 3.677, 3.708, 3.691 | 3.697, 3.717, 3.715 |

**distilgpt2 misses by 0.01 to 0.02,** while other dropout masks change the plain loss by 0.006.

| Single runs of distilgpt2 | Loss |
|---|---|
| Seed 0, four microbatches a step | 3.731 |
| Seed 0, one microbatch of the same 512 tokens, as in all further runs | 3.713 |
| The same, if each stage's schedule starts with its first gradient (kept) | 3.697 |
| Seed 1 | 3.717 |
| Seed 1 without whitening | 3.772 |
| Seed 1 with `wire_dtype = "float32"` and no standbys | 3.739 |
| Seed 1 under `backprop` | 3.721 |

The first stages have no gradient for two or three steps, and their schedule used to run meanwhile. That cost a seventh of this job's summed rate. We then suspected bfloat16, wrongly. Since `backprop` is also
0.013 above the plain loop, lateness is not the whole cause. The [approximate clipping](global-clipping.md) is the next suspect, and was not tested alone.

**The tie is expensive for small microbatches.** The job took 370 to 411 s, against 139 to 150 s on one core, with other load on its cores. With microbatches of 128 tokens, TLS and conversions of the
77 MB matrix took about three times as long as the backward passes.
