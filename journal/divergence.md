# Detecting a divergence, and judging a run

**Problem.** The drift monitor of 0.2.0 (`learning-drift.md`) damped healthy runs: it held the 960-machine run at 1/2 to
1/8 of its rate, and damping cured none of the divergences that were tried. After a permanent pause `train` never
exited. A run that destroyed a pretrained model exited 0.

**Decision.** Observe and never steer. The last stage fails the job from its training loss alone; in the old monitor's
trials that signal gave the first report in four of five runs. The client judges checkpoints by their held-out loss and
names the last healthy one. An automatic rollback was not built: it would have to guess a lower rate, and on a cluster
it would have to rewind every stage's ledger, which is what a restore into a new run already does.

## The detector

Traces are the last stage's loss at every step of real multi-process runs, recorded with the detector off and replayed.
*Dense* is 6 stages x 2 replicas of width 32 with 128 frames a step. *Conformer* is 2 blocks in 3 stages with CTC on the
spoken digits, at about 4 clips a step. Every 2 to 5 s, a faulty run had a worker killed, or a whole stage stopped for 8 s.

| Version | Change | What was wrong with it |
|---|---|---|
| 1 | Medians of 32-step blocks. All of 16 blocks are far above the lowest median, and not falling. | One low block hid an oscillating divergence. A CTC loss starts at 10, so a quarter of the "progress" was 2.5, as much as a collapse to blanks. The lowest median sinks with the number of noisy blocks. |
| 2 | 16 of 32 blocks suffice. Progress counts from step 256. | The same sinking. It also judged old blocks by the newest lowest loss, so the first descent counted as high. |
| 3 | The reference is the lowest 90th percentile. A block is judged when it ends. | A Conformer that exploded to 1,460 fell for over 1,000 steps on its way to blanks, and so counted as recovering. |
| 4 | 32 high blocks in a row fail the job, falling or not. | See the misses below. |

**False alarms.** No version raised one on the real traces that it was tried on; generated noise separated the versions.
On a constant loss with log-normal noise, ten seeds of 300,000 steps each:

| Sigma of the logarithm | Versions 1 and 2 | Version 4 |
|---|---|---|
| 0.3 | 0 | 0 |
| 0.6, 1.0 and 1.5 | 10 of 10 | 0 |

The real healthy traces were 14 runs of 3,100 to 7,800 steps: 8 on 0.2.0 and 6 on the aligned engine, of which 8 had
faults. Under version 4 none had a single high block. Eightfold spikes, which a backlog served out of order
can cause, did not occur in them, and are covered only by generated traces in the unit tests.

**Detection,** one run each. A *jump* resumes a healthy run at a higher rate.

| Run | Training loss before, and at the end | Version 1: steps after the cause | Version 4 |
|---|---|---|---|
| Conformer, jump to 0.03 | 0.17, 1.4 | missed | 1,026 |
| Conformer, jump to 0.1 | 0.12, 2.0 | missed | 1,022 |
| Conformer, jump to 0.5 | 0.16, 2.9 | missed | 1,026 |
| Dense, jump to 0.3 | 2.3, 4.5 | 737 | 1,185 |
| Dense, jump to 3 | 2.2, 15 | 709 | 1,029 |
| Dense, rate 0.3 from the start | 3.0, 18 | 6,399 | 1,503 |
| Dense, rate 3 from the start | 3.3, 32 | 575 | 575 |
| Dense, jump to 0.05 | 2.3, 2.7 | missed | missed |
| Dense, rate 0.03 from the start | 2.7, 3.2 in the last blocks | missed | missed |
| Conformer, rates 0.03 and 0.3 from the start | never below 1.3 | missed | missed |

The thresholds were chosen while looking at these traces; only the six healthy runs on the aligned engine came afterwards.
The misses are rises of under a half, and runs that never learned. The first Conformer jump was still falling when it
was flagged, and might have recovered.

**The window was not saved** (since changed: bug 51 in `bugs-learning.md`). With a saved window, a resume would fail again within one block. The price is that a new
leader of the last stage starts a new window, so a divergence goes unreported while that leader changes more often than
every 512 steps. The check at the end of the run still applies.

## Like with like (bugs 824 to 826)

Three healthy jobs failed, because the detector or the verdict compared losses of different rates, units or statistics.

| Problem | Option | Outcome |
|---|---|---|
| The loss rises when the rate does | Clear the lowest loss at a restore, or whenever the rate rises | Rejected: a jump to a diverging rate is such a rise, and would become the new reference. |
| | A lowest loss for each rate, in 32 levels of 19% | Chosen. A block is compared with the lowest loss at its rate or a higher one. A run whose rate only falls is judged as before. |
| The loss follows a rising rate with a delay | Record a block at its own rate | The first blocks after a restart then set a low reference for the high rate. A block is recorded at the lowest recent rate, which recovers in ten blocks. |
| A rate above all earlier ones has no reference | Scale the reference with the rate | Alone, that hides a jump by 10 or more. A cap at a tenth of the way to a constant prediction's loss still hid one ([983](bugs/983-higher-rate-hides-divergence.md)), so such a rate gets the reference of the highest earlier one. |
| States of 0.4.0 have no rates | Assume that the lowest loss of the first 256 steps was at the highest rate | Chosen. A resumed run is judged leniently for its first 320 steps. |
| A summed CTC loss grows with the microbatch | Rescale the detector's state at a restore | Rejected: the held-out loss and the update would still depend on the microbatch. |
| | Divide the loss and the gradient by the clips | Rejected: SGD and a fixed clipping norm would differ from plain PyTorch. |
| | Report the loss per clip, and use the gradient of the step's sum | Chosen. |
| A rare weighted class puts the mean far above the median | Compare the last sample's mean with the lowest mean | Not enough: a sample has about four positives. The final model must also be high in all but one of the eight samples before it, which are evaluated only then. |
| | Use the lowest moving average from step 8 on | Failed a generated trace: the first averages are of a few steps, and may have no positive. Those of the first 256 steps are left out. |

A median that is not far above the lowest moving average counts only if that average has risen too, since the common class may lose more while the mean falls.
Raising the reference to that average instead hid a divergence ([1044](bugs/1044-outliers-hide-divergence.md)).
The constants were checked on generated traces and the cases, and not tuned on the real traces above.
The rate is that of the last stage's first parameter group. If that stage has no trained parameter, it is the rate of the latest stage with a user's optimizer, which travels with each batch.
Building the user's optimizer on stand-in parameters was rejected, because it would miss a rate that a hook assigns.

## The held-out check

A paired test on each example's loss would be exact, but `Model.evaluate` returns only means. The margin instead assumes
that an example's loss deviates by about the mean: 10% plus two standard errors. Twelve runs of 1, 5 and 30 steps (both
models, two seeds) raised no alarm; the largest rise was 0.1%.

The reference is the start, not the best checkpoint, because an overfitting run ends above its best loss and is not
broken. So a model trained from scratch that collapses in its last 512 to 1,024 steps still exits 0 if it ends below its
initial loss; the output then shows the better `best` checkpoint, if there is one.

Checkpoints are scored on the whole held-out set. The periodic sample of 8,192 frames is 80 s of speech, too little to
choose between models, and its weights are only roughly aligned.

## Cost

For 100 million parameters (0.4 GB) in 3 stages on a busy machine, with 32,768 held-out frames and one durable copy:

- A checkpoint is 2.0 GiB. Scoring it took 95 s of one core, which is 5% of the default period.
- Fetching and evaluating the sample took about 30 s, as long as its default period. It now idles for nine times as long as it worked.
- The launcher used 2.3 to 4.4 GiB of memory. A fetch reads whole version files, optimizer state included.
- The workers' directories peaked at 9.9 GiB, against a stated bound of 22.6 GiB. The bound assumes 8 copies of each
  parameter, where this job had 5.
