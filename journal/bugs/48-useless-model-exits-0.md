# 48: a useless model exited 0 (partly open)

**Found by** the model-run `known` check. [The earlier fixes](../bugs-learning.md#48-a-collapsed-model-exited-0) left three cases.

## A model that never learns nonlinear labels

**Cause.** Its losses are those of a healthy run on random labels, and only a linear fit told the two apart.

**Fix.** A healthy run changes its outputs, even on random labels. From 256 steps, a run fails if it started from untrained weights, its held-out loss is within 0.1% of the first,
and its outputs on the last training data differ from the initial ones by under 1% of their deviation. Pretrained and restored weights are exempt, since they may start at their optimum.
Weights of unknown origin, as from a factory with a fixed seed, must also be at chance.

**Tests.** `test_model_with_the_outputs_of_untrained_weights_fails`, and on workers `test_model_that_never_learns_nonlinear_labels_fails_the_run`.

## A collapse within the range of the noise

**Cause.** Every repeated step had to be above the best mean loss, and heavy-tailed steps rarely are.

**Fix.** It is also enough that the repeated steps rank 4 standard deviations above the run's last 32 (Mann-Whitney). The other conditions are unchanged.
The detector saves those losses in what was padding, so the state keeps its shape.

Failed runs, of 600 generated curves of 40 to 600 steps with log-normal noise, before and after:

| Sigma | Healthy | 2.3 times the loss | 5 times |
|---|---|---|---|
| 0.5 | 0, 0 | 255, 495 | 598, 600 |
| 1 | 0, 0 | 35, 83 | 324, 550 |
| 1.5 | 0, 0 | 6, 7 | 107, 259 |

**Test.** `test_collapse_within_the_range_of_the_noise_fails_the_run`. This case was not repeated on workers.

**Failed attempts.** A margin of standard errors that finds the test's case failed 273 of 5,400 healthy curves. Ranks against the run's best period, which may lie in its first steps, failed 936.

## Cost

One more evaluation of 32 microbatches for a run whose held-out loss has not changed, and 256 sampled outputs for each of its batches. The time was not measured.

## What remains

- The misses in the table, and a model whose outputs change but stay at chance on nonlinear labels. The losses of the second are those of a healthy run on random labels.
- A job of two steps, which is the expected failure in `tests/known_bugs/test_undetected_collapse.py`. A rule that fails its rise of 4.6 times also fails 0.2% of healthy jobs at a sigma of 0.5, and 11% at 1.5.
