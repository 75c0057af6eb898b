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
0.013 above the plain loop, lateness is not the whole cause. The [approximate clipping](global-clipping.md) was the next suspect; see [below](#the-cause-of-the-gap).

**The tie is expensive for small microbatches.** The job took 370 to 411 s, against 139 to 150 s on one core, with other load on its cores. With microbatches of 128 tokens, TLS and conversions of the
77 MB matrix took about three times as long as the backward passes.

## The cause of the gap

**It is the clipping of the first steps (bug 760, open).** Each of Kinetic's differences was added alone to the plain loop, with the same data order and dropout masks.

| Plain loop, seeds 0, 1 and 2 | Loss |
|---|---|
| Unchanged | 3.681, 3.694, 3.679 |
| Matrices and boundaries in bfloat16 | 3.682, 3.694, 3.679 |
| Each stage clipped to its share of the earlier norms | 3.691, 3.701, 3.689 |
| The same, with the true shares in the first step instead of equal ones | 3.680, 3.693, 3.679 |
| Gradients 3, 2, 1 and 0 steps late, without whitening or look-ahead | 3.748, 3.763, 3.743 |

The stages' true shares of the squared norm are about 0.89, 0.03, 0.07 and 0.01. A share of 0.25 makes the last stage's first gradient five times as large as its later ones, and AdamW's second moment keeps that
for the whole job. Late gradients make it worse: a stage that has not stepped adds no norm to the total, so the last two stages had shares of 0.9 to 1 for two steps. The whole norm can exceed the limit in those steps too.

| Default rule on workers, without standbys; single runs of seeds 0 and 1 | Loss |
|---|---|
| As released | 3.701, 3.742 |
| With the true shares written into the code for six steps | 3.666, 3.706 |
| Plain PyTorch in that data order | 3.677, 3.708 |

The second row is a diagnosis and no fix, since a job does not know those shares. A dry run with the real loss could measure them for the job record, for one more backward pass at the start. That is not built.
