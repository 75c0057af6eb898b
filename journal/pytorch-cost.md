# The processor time of a PyTorch model

**Problem.** Kinetic's workers took 3 to 5 times the processor time of one plain PyTorch process for the same steps, and 8 times
with LoRA. By count, the rule should take (5 + head) / 3. The target was 2.2.

All figures are from a 32-core AMD EPYC with a load average of 40 to 90, on which one pass varies by 20%. They are single runs, except where
a range is given. The current ratios are in `benchmarks/real_models/README.md`.

## Profiles

Shares of a middle worker's time, from its threads' clocks and from py-spy:

| Part | whisper-tiny, 4 stages, sampled heads | Conformer, 12 stages, trusted heads, fewer commits |
|---|---|---|
| Forward pass | 12% | 18% |
| True backward pass | 35% | 29% |
| Head and synthetic pass | 3% | 37% |
| Optimizer and rule | 9% | 3% |
| Commits and the control thread | **about 35%** | about 10% |
| Loading weight versions and copying gradient sums | 3% | under 2% |

The first guesses were copies and recomputed forward passes. Both were wrong: a graph is kept until the buffer is half full, which
no run without lag reached once the window bounded the delay. Commits ran for a quarter of the time, but on three workers and
several threads at once, each copying, hashing and writing the whole state.

## Each change

Milliseconds of processor time a step on the Whisper digit task. One plain process takes 150 to 159, or 116 with LoRA.

| Change, each on top of the previous | All weights | LoRA |
|---|---|---|
| A head with a < c runs in one step of 8 | 417 | |
| The commit period is 20 commit durations instead of 4 | 296 | |
| Instead, a period of the state's size over 25 MB/s; 1,000 steps instead of 380, in which more heads are trusted | 330 to 334 | |
| A pretrained stage's head needs a cosine of c ([pytorch-heads.md](pytorch-heads.md)) | not run alone | 213 to 248 |
| A period of the state's size over 10 MB/s, up to 30 s | 265 to 282 | 227, beside 141 for the plain process |

In the harness, which has no commits, the head and the synthetic pass on every batch raise a step from about 205 to 295 to 325 ms. The
factor of 20 was dropped because a small stage's commit on a cluster is mostly waiting, and its period would have grown to 0.8 s for nothing.

Each stage samples the step before its sender's. If all sampled the same batch, that one would be three times slower at every stage,
and the batches behind it would wait. That was reasoned, not measured. A frozen prefix of the chain now builds no graph; no
task here has one, so its gain is by count only.

## The Conformer's floor

A later target was 1.6. With three blocks in three stages on an Intel Xeon, the workers took 234 ms a step and one plain process 121 ms, a ratio of 1.93 (one run each, of 700 and 500 steps).
The last stage has no head, so that is lower than with 12 stages. The middle worker, from its threads' clocks over 10 s and from py-spy:

| Part | Share of the worker's time |
|---|---|
| Pass thread | 80% |
| Control thread | 9% |
| Optimizer thread | 7% |
| Disk threads | 4% |

In the pass thread, the forward pass, the two backward passes and the head took 16, 34 and 5 of 64 parts. One forward and one backward pass are 33 parts, so the rule's own passes are 1.67 times a plain
step's before any overhead. `roofline` gave 63 ms for all passes, 38 ms while shedding, and 34 ms for bare backpropagation. No overhead was removed: 1.6 needs fewer synthetic passes, which changes what a stage learns.

## Not tried

- A synthetic pass in every second step of a trusted head. It would save 18% by the profile, and halve the steps at the full rate.
- Leaving frozen weights out of commits. A version file would then depend on the factory.
