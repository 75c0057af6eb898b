# One learning rule: whitening instead of lockstep

**Problem.** Late gradients made weights oscillate (bugs 45 and 209). Release 0.3.1 contained that with optimizer classes, trials, a threshold of
32,000 steps and a fallback with one step in flight, so most PyTorch jobs ran at the speed of backpropagation and stopped in an outage (308, 357).

**Result.** Every optimizer follows its head, inside a low-rank whitening of the stage *and of the head*. A stage without a useful head leads by
a measured limit of at least one step. `docs/learning.md` has the rule and the figures on running workers.

Unless stated, a number below is the final held-out loss over backpropagation's, from the product's numerics in one process with one seed, on early
forms of the tasks of `benchmarks/quality/suite`. R is the first stage's delay. Seeds differ by about 10% on the regressions and 2% elsewhere. *Headline* is
the dense chain of 24 stages with 1,024 frames a step, for 3,000 steps. The LSTM and Nesterov tasks were never used to choose anything.

## What each part gains

| Change | AdamW | SGD | Muon | CTC | Transformer | Headline, R = 36 | Pendulum, R = 36 |
|---|---|---|---|---|---|---|---|
| No whitening | | | | | | 1.09 | 1.04 |
| The stage is whitened, R = 16 | 1.37 | 0.99 | 1.04 | 0.47 | 0.96 | 1.18 | 1.17 |
| ... and the head | 0.94 | 0.91 | 1.03 | 0.44 | 0.96 | 1.04 | 1.00 |
| No head, and the measured lead instead | 0.66 | 0.89 | 1.06 | 0.61 | 1.01 | | |
| The mean lead of that row, out of 16 | 1.3 | 2.6 | 9.7 | 4.6 | 6.0 | | |

**Wrong guess:** whitening the stage is enough. It made the dense chain worse, because the heads could no longer follow the activations.
True gradients alone are as good as heads for short chains, but a lead of 2 to 10 would slow 24 stages several times. So heads stay the default.

## The form of the whitening

The research prototype had a factor for each of 17 x 17 cells of a matrix. The product has one for each direction of each axis, so a short axis is
one small matrix product. The two were alike on the regressions, and the second was better on the dense chain at a rate of 0.02 (0.91 against 2.0, R = 4).

| Option | Result |
|---|---|
| Rank 4; 8; 16 (cells, no heads; geometric mean of 8 tasks) | 0.83; 0.80; 0.77 |
| P on both sides; P twice before the optimizer; P once before it (the same) | 0.77; 0.83; 0.80, and at R = 32 0.82; 0.87; 0.89 |
| P twice before, rescaled to the gradient's norm | SGD diverges |
| A sample every 8 steps instead of 4 | Headline 1.11 against 1.07 |
| Whitening around SOAP | 1.24 and 1.18 against 1.19 and 1.15 of SOAP's backpropagation, so it is off there |

A transform of the step would break a constraint on the weights, so optimizers with user code get P twice before. It first ran before their pre-hooks,
and an L1 penalty in a hook left the irrelevant weights at 0.37 instead of 0.002. It now runs as the last pre-hook.

**Wrong guess, and the largest:** the prototype's uncentred covariance is fine. All its tasks had tuned rates, where noise limits the loss. A short job at
a low rate is limited by its rate, and the whitening attenuated exactly the direction in which it had to move.

| Form | AdamW at 0.15 of its rate and a quarter of its steps | SGD, likewise | 80 steps of a small classifier | SGD with 16 times the batch |
|---|---|---|---|---|
| No whitening | 1.00 | 0.96 | 1.00 | |
| Uncentred | 3.45 | 1.49 | | |
| About a moving mean of 2; 4; 8; 16 samples | 0.75; 0.78; 0.83; 0.86 | 0.93; 0.95; 0.95; 0.96 | 1.41 with 4 | 1.61 |
| ... and the attenuation fades for a persistent gradient | 0.74 | 0.94 | 1.14 | 1.87 |
| ... and the step is at least 1.2; 1.4 times the optimizer's | | | 0.87; 0.73 | 1.01 with 1.4 |

A floor of 2 made SGD diverge, so it is 1.3. Fading with the fourth power of the share instead of the second raised the dense chain at 0.02 from 0.77 to 1.02.
Ramping the whitening in over 100 or 200 steps left the classifier at 1.18 and 1.09.

## Look-ahead and the weight of late gradients

A look-ahead divides the stable rate of the undelayed synthetic gradient. At R = 4, SGD ended at 1.28, 0.78 and 0.74 with 0, 1 and 2 steps, and diverged with 3.
So it is 2 beside a head. Without a head, 4 was better than 2 (0.73 against 0.78 over four tasks).

Release 0.3.1 gave a PyTorch stage's late gradients 4 times the weight. With whitening, a factor of 1, 2 and 4 gave the 12-stage residual model 0.99, 1.02 and 1.15.
A factor of `sqrt(12 / stage count)` looked best until SGD ran at 1.5 times its rate, which backpropagation survives and that rule did not. These failed to save it:

| Attempt | SGD at 1.5 times its rate |
|---|---|
| `clip_ratio` = 2 | Diverges |
| The rate falls by 30% while the norm is twice its usual one, and recovers by 1% a step | 5.4, with exit 0 |
| The same with a recovery of 0.2% | 0.68, but it is one more mechanism |
| **No extra weight** | **0.53**, and 0.46 at twice the rate |

That left SGD with large batches at 1.66, because its head has a trust of only 0.45 and the total rate was halved. Dropping weak heads in short chains gave 1.30.
Multiplying c by `3 - 2 a` gave 1.01, and is the rule.

## The lead

- **The gap** is signed and local to a stage, times the stage count, so no message changed. In the prototype that equalled the sum of magnitudes over all stages (0.81 against 0.82).
- **It does not measure a head's harm.** It was 1.2 times the loss on the healthy headline job, and 0.12 on SGD just before it diverged. Under a lead of 180 steps it was largest
  where the loss rose least. So the fractions of the remaining steps stay for stages that follow their heads.
- **The threshold of 32,000 steps** chose between the fractions 1/128 and 1/16. A lasting lead of 180 steps still raises a dense regression of 3,000 steps from 0.35 to 1.39, but one outage
  of 1/16 of the job changed five tasks by -7 to 5%. So the observed kind of lag now chooses.
- **Bursts.** On workers, two or three gradients often arrive between two steps. Adam made one step of them, and an 80-step job ended at 1.62 against 1.41 in one process. They are now spread.

## Old weights

With every pass on weights that are one step old, the dense chain at a rate of 0.02 went from 0.77 to 1.29, and to 2.04 with a first beta of 0.95. In PyTorch, whose last stage has
no look-ahead, AdamW went from about 0.6 to 0.83, Muon did not change, and SGD diverged. So the conditions for old weights stay. These runs preceded the centring.

## Outages

A job of 40,000 steps lost its last stage for 1,300 steps. From step 600 on, neither SGD nor AdamW showed it afterwards. From step 205 or 300, SGD's
training loss was about twice its usual value 500 steps later. **Wrong guess:** a stage can also run ahead in its head's warm-up, by training only the head at first.
From step 20, SGD diverged once the gradients returned, on workers too, and AdamW was still at 8 times its loss after 500 steps, with one matrix 20 times as large.
Neither removing the bias nor weighting late corrections less helped. So the first 200 steps of a PyTorch job still stop in an outage.

## The predictor

**Training the head on true activation gradients** made it worse. Backpropagation trained the model, and the first stage's head also minimized its relative error on those
gradients, with a weight of 0, 1 and 10 times its loss. The cosine of the weight gradients was 0.49, 0.15 and -0.02 on the regression, and 0.47, 0.44 and 0.36 on the residual model.

**A cheaper synthetic pass,** in only one of 2 or 4 steps, saved 19 and 31% of the time of a dense chain at R = 16. It raised the loss by 31 and 54%, over three tasks.

## Cost

Whitening a stage of width 32 and its head takes 0.22 ms a step on a busy machine, and 2.6 more copies of their parameters in the state. For 20 million parameters it takes 190 ms and
1.05 copies. On 32 idle cores, the headline job ran at 175,000 to 194,000 frames a second instead of 216,000 to 234,000, and ended at 0.181 to 0.186 instead of 0.217 to 0.220.

## Lag by signals on oversubscribed cores

The SGD jobs with replicas took 1.7 to 4.6 times as long under moving lag, with 6 or 12 workers on about two cores. They kept stepping, and their losses did not change. A process that the
injector resumes for 2.5 ms must first wait for a core, which is the likely cause: `status` measured 7 to 11 times instead of 4. Standbys have no idle core there, and each move costs a handover.
The two were not separated. Likewise `late_last` slowed one of 48 workers on 4 cores 47 times instead of 20, so the run in `docs/learning.md` adjusted that stage's duty cycle to hold the
lead at its limit. It had `commit_seconds = 5`, `failure_timeout_seconds = 30` and no standbys, and its reference had the same learning rate of 0.002.

## Three seeds on workers

The mean of three seeds over backpropagation's, and in brackets the worst. Eight of the tasks preceded later changes of the rule. One seed of the final rule
(`docs/learning.md`) is within 0.02 of these means, except on the two CTC tasks, whose seeds vary most, and with 3 replicas (0.89).

| Task | No lag | Moving lag |
|---|---|---|
| Regression, AdamW | 0.46 (0.47) | 0.47 (0.49) |
| Regression, SGD, 2 replicas | 0.54 (0.56) | 0.54 (0.58) |
| Classifier, Muon | 1.01 (1.03) | 1.01 (1.03) |
| Convolutional CTC | 0.57 (0.64) | 0.51 (0.60) |
| Transformer | 0.96 (0.97) | 0.97 (0.97) |
| Fine-tuning that transformer | 0.99 (0.99) | 0.99 (0.99) |
| Built-in classifier, 8 stages | 0.86 (0.87) | 0.88 (0.89) |
| Conformer with CTC | 0.88 (0.96) | 0.80 (0.83) |
| Classifier, SGD, 3 replicas | 0.92 (0.93) | 0.91 (0.94) |
| Fine-tuning Whisper | 0.80 (0.90) | 0.76 (0.80) |

Two jobs of 15,000 steps at up to 10 steps a second, each with three outages of 90 s, ended at 0.87 (SGD) and 1.04 (Muon). An audited repeat of the 48-stage run was
stopped after 1,165 of its 15,000 steps, since three shared cores would have needed 90 minutes.

## Long jobs (bug 770)

The AdamW regression was made 30 times as long to test three outages of 90 s at about 30 steps a second, and ended at 1.86 times backpropagation's loss. **Wrong guess:** the outages did that.
In one process it ends at 1.155 without any, at 1.182 with the one at half of the job and at 1.159 with the one at 93%, against 1.142 on workers with all three. Losses are x 1,000, for one seed at a lead of 2.

| Training | 20,000 steps | 60,000 steps |
|---|---|---|
| Backpropagation | 0.745 | 0.615 |
| ... with whitening | 0.508 | |
| ... with a weight decay of 0.01 instead of 0.1 | 0.608 | 0.567 |
| The default rule | 0.794 | 1.155 |
| ... with a weight decay of 0.01 | 0.522 | 0.779 |
| ... without whitening | 1.008 | |
| ... that never follows its heads | 0.534 | |

So neither the whitening nor the delay is the cause. The loss *rises* with the job's length when a stage follows its head, whose trust stayed at 1, and weight decay adds to that.
A job of 2,000 steps with a weight decay of 3 does not show it. The mechanism is unknown. Untested: that the bias leaves a small share of the head's gradient uncorrected, towards
whose optimum a long job drifts. No other task was run at this length on the final rule.
