# Two speech jobs that seemed worse than their references

Both were measured with release 0.3.1. Neither showed a fault of Kinetic, so nothing was changed.

## A Conformer with CTC

A few runs of an 8-block Conformer on strings of three spoken digits had ended at 1.10 to 1.68, also under `backprop`, against 0.26
to 1.69 in plain PyTorch. The job has 4 stages and 600 steps of 16 clips, with AdamW at 0.002 and clipping at 1.

**Single steps agree.** With equal weights and batches, no dropout, and each stage clipped alone, the change of the weights differs
from PyTorch's by 2e-5 of its norm after 1 and after 10 steps with `wire_dtype = "float32"`. With bfloat16 it differs by 9% after
the first step, in which Adam takes only each gradient's sign, and by 1% after 10.

**The recipe has a plateau near 1.62,** with a word error rate near 1, which many seeds do not leave in 600 steps. The table has the
recipe's own held-out loss. A seed gives the same initial weights in each row; Kinetic's order of examples and its augmentation differ from
PyTorch's. Kinetic's stages ran in one process.

| Training | Seeds 0 to 9 | Mean ± standard error | Below 1 |
|---|---|---|---|
| PyTorch | 0.17, 1.62, 0.19, 1.62, 1.75, 1.72, 1.36, 0.98, 0.56, 1.75 | 1.17 ± 0.20 | 4 |
| PyTorch with Kinetic's clipping by stage and mean over tokens | 0.17, 1.62, 0.68, 1.33, 1.62, 1.52, 0.89, 1.63, 1.69, 1.63 | 1.28 ± 0.16 | 3 |
| Kinetic, `backprop`, float32 | 0.47, 1.52, 0.65, 1.62, 0.97, 1.65, 0.95, 0.81, 1.63, 2.05 | 1.23 ± 0.17 | 5 |
| Kinetic, `backprop`, bfloat16 | 0.47, 0.69, 1.07, 1.62, 0.76, 1.63, 0.80, 0.76, 1.37, 1.57 | 1.07 ± 0.14 | 5 |

The rows do not differ beyond their errors, although ten seeds cannot exclude a gap of about 0.4. Six of PyTorch's ten runs end above
1.10, so a few such runs in a row are no evidence. No run of Kinetic under `backprop` matched PyTorch's best two.

The first suspects were the clipping by stage and the rounding; rows 2 and 4 show no cost of either. The job has no bucketing and no
BatchNorm, and uses the recipe's own scheduler and weight decay. Kinetic's held-out loss is within 1.1% of the recipe's, which
averages over clips instead of tokens.

On worker processes, seed 0 ended at 0.49 under `backprop`. The default rule ended at 1.55, 0.09 and 1.63 for seeds 0, 2 and 3, on
a busy machine; three runs do not rank it. To compare rules on this model, count the seeds that leave the plateau, or train longer.

## wav2vec2, cut to 21 steps and 3 stages

One run had collapsed with exit 1, and one of an earlier commit had trained. That run's exact cut is not recorded. With
`layers_per_stage = 6` and `total_frames = 3600`, on 60 held-out clips whose initial loss is 1.75:

| Training | Held-out loss of 30 seeds | Above the initial loss |
|---|---|---|
| Kinetic's default rule, in one process | 0.36 to 1.09 | 0 |
| PyTorch's AdamW on the same batches and schedule, without clipping | 0.32 to 3.09 | 3 |

On workers, with 22 steps, 0.3.1 ended at 0.74 and the earlier commit at 0.55, both with exit 0. So the collapse was not reproduced. Plain
PyTorch collapses at this rate after a warm-up of two steps, which makes chance the likely cause, but does not prove it.
