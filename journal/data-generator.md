# The built-in generator

**Problem.** The demo and the long benchmarks need billions of labelled frames with no disk. A read must cost well under
0.5 µs a frame, give the same rows in any range, and pose a task on which depth and more frames both help.

## Computing a frame

- *A teacher network at read time* was rejected without a measurement: BLAS selects kernels by matrix shape, so a frame
  could round differently in two ranges, and a label near a tie would flip.
- *`numpy.random.Generator` for each id* was rejected too: NumPy does not promise stable streams between versions, and the
  machines of a cluster may differ. Tables come from SHAKE-128 instead.
- *Chosen: three table lookups and two sums.* A 40-bit bijection of the frame index selects one of 16,384 spectra, 65,536
  noise windows and 1,024 channel responses. The teacher runs once, on the spectra, and leaves 16 label draws for each.
  The tables take 50 to 90 ms and 7 MiB to build, on the first read, so only first-stage workers pay.

The cost of this choice: the task has 16,384 distinct spectra, so a large enough model could memorise their label
distributions and reach the entropy floor. None of the runs below comes near it.

## The teacher

Held-out loss of a residual network of width 32 trained by backpropagation (PyTorch, AdamW 4e-3, batch 256, one seed) on
2 million frames. Guessing gives about 3.35.

| Teacher | Label entropy | 1 block | 4 blocks | 16 blocks |
|---|---|---|---|---|
| abs, 4 layers (first version; 4 million frames) | 0.72 | 3.22 | 2.94 | 2.32 |
| abs, 2 layers | 0.69 | 2.47 | 1.72 | 1.27 |
| abs(x) + x/2, 4 layers | 0.79 | 2.76 | 2.25 | 1.78 |
| ReLU, 4 layers | 0.77 | 1.82 | 1.39 | 1.18 |
| **ReLU, 6 layers** | 0.85 | 2.34 | 1.86 | 1.52 |

The first guess, abs because its folds reward depth, was too hard: 16 blocks reached 37% accuracy and one block 10%. It
was committed for about ten minutes as generator version 1; losses from it are not comparable with version 2. Four ReLU
layers leave little for a long run to gain. Six start quickly and keep improving:

| Blocks | 2 million frames | 16 million |
|---|---|---|
| 4 | 1.86 | 1.71 |
| 16 | 1.52 | 1.32 |
| 48 | 1.36 | not run |

## A task for two billion frames

A run on 960 machines should end below one process that sees a tenth of its frames. Small models of that comparison, at width 32,
with true gradients about 90 steps late at the first stage and half of each step on the previous weights; one seed:

| Task | Backpropagation | ... on 8 times the frames | The rule on 8 to 10 times the frames |
|---|---|---|---|
| The spectra above, 12 stages, 5 million frames | 1.391 (SOAP 1.304) | 1.267 | SOAP 1.348 |
| 32 normal features, six layers of clipped units, 12 stages | 1.204 | 0.953; in four times the steps 0.587 | 1.117 |
| **16 normal features, six tanh layers,** 8 stages, 4 million frames | 0.415 (SOAP 0.350) | not run | **0.340** |

The spectra leave little room above their floor of 0.85, and 790,000 parameters can memorize 16,384 of them. **Wrong guess:** a
harder teacher has more to gain from frames. It gains from steps instead, and a cluster makes fewer steps than one process. The
third task became `data.generator = "teacher"`. It was chosen because large steps pay on it, which is not true of every task.

Its teacher runs at read time. Activations are integers and weights are multiples of 1/256, so each float32 sum is exact in any
order, which answers the objection above. The tanh is a table.

Tuning on it. The rule, 48 stages of width 32, 6,000 steps of 2,048 rows: 0.370 at a rate of 0.001, and 0.361 at 0.003.
Backpropagation, 48 stages of width 64, 6,000 steps of 512 rows: 0.284, 0.274 and 0.338 at 0.001, 0.002 and 0.004.
Backpropagation, 6 stages of width 32, 66 million frames: 0.291, 0.297 and 0.305 in steps of 1,024, 2,048 and 4,096 rows.
