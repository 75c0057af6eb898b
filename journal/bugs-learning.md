# Bugs: loss under the learning rule, and the verdict on a run

**Common cause.** The rule trusted a predictor or a lead that it had not measured, and each failure got a special case. [One
learning rule](one-learning-rule.md) has replaced most of those. The verdicts on collapse and divergence are heuristics, and each
had false results. Each entry describes the code at the time of its fix.

## 41: a stage without trust skipped its data

**Found by** the model-run `stress` and `learning` checks.

**How it showed.** The last stage of a fine-tuning job was paused for 10 s. Three of four stages ended with their initial
weights, at a held-out loss of 2.95 against 2.00. `train` and `audit` exited 0.

**Cause.** Without trust and without arriving gradients, the rule's rate is 0, but the leader still counted the batches as
applied. The only limit on such a stage was lifted whenever a later stage lagged.

**Fix.** At a trust of 0, the leader closes a step only once the true gradients of its own batches are in the ledger.
`status` names that limit `"feedback"`. A trust below 0.25 counts as 0. The `stress` case now ends at 2.03 after a pause of
40 s, and the `learning` case at 0.1249 with and without its pause.

**Considered.** Keeping a few steps in flight would preserve pipelining, but those steps are still empty in a pause, and
gradients that are one or two steps late cause bug 47.

**Test.** `tests/simulation/test_feedback_wait.py`, and the status test in `tests/unit/test_trust_and_lead.py`.

**Cost.** While a stage has no trust, it runs at the speed of `backprop`, and a lagging later stage holds it back at once.
That covers the head's warm-up in every PyTorch job, and most fine-tuning. Commit records have a new pause reason.

## 42: a rejected head gained trust when gradients stopped

**Found by** the model-run `learning` check.

**How it showed.** After one pause, a fine-tuned regression model ended at 10 to 14 times its initial loss, with exit 0.

**Cause.** A head was useful if its cosine reached the weight c of a late gradient, which falls with the age of the newest
feedback. A pretrained stage's head also counted as useful in its first 200 steps, and its phase-in advanced without feedback.

**Fix.** The thresholds are constants: a trust of 0.25 for random weights, and for pretrained ones a cosine of 0.7 with true
gradients, after the phase-in. The case now goes from 0.00056 to 0.00018. The value 0.7 was chosen, not tuned.

**Test.** `test_rejected_head_gains_no_trust_while_feedback_is_absent` in `tests/unit/test_trust_and_lead.py`. A test in
`test_learning_rule.py` required the faulty behaviour, and now requires the opposite.

**Cost.** A pretrained stage rarely trusts its head, so it rarely trains through an outage of a later stage.

## 43: SGD with momentum was unstable with two replicas

**Found by** the model-run `recipes` check.

**How it showed.** A speaker recipe ended at up to 5.8 against plain PyTorch's 0.87, without any fault.

**Cause.** Steps applied gradients of weights that were one step old, which divides the stable rate of momentum 0.9 by 38.
The look-ahead that damps this was off for SGD, is itself unstable for similar optimizers, and is too short for a beta of 0.95.

**Fix.** Only the built-in model from random weights, with a look-ahead and a first beta of at most 0.9, uses old weights.
Only Adam, AdamW and SOAP have a look-ahead by default. For other optimizers and higher momentum, late gradients get a
quarter of their weight or less beside a trusted head. Three runs of the case ended at 0.143 to 0.148, against 0.119 in PyTorch.

**Failed attempts.** Turning off the overlap alone gave 0.835: a step still closed without the slower replica's batch, which
then joined the next step. Turning off the look-ahead at a beta of 0.95 made the built-in model diverge (12 stages, SOAP, one
process, one seed). With the look-ahead it ends at 0.306, against 0.371 before and 0.289 at a beta of 0.9.

**What remains.** Following heads still costs loss with some optimizers. In one process, with one seed, on a CTC and an
attention model, SGD ended 8 and 18% above `backprop`, RMSprop 7%, and RAdam 9 and 10%. SGD at a momentum of 0.99 ended 3 and 61%
above it, at a rate that was too high for `backprop` too.

**Test.** `tests/unit/test_trust_and_lead.py`, and the old-weights test in `tests/simulation/test_feedback_wait.py`.

**Cost.** In all other jobs, replicas are idle during the optimizer's step, and a step waits for its slowest replica, or
until a failed one's batches have run elsewhere.

## 44: one pause cost 20 to 80% of loss

**Found by** the model-run `learning` check.

**How it showed.** While the last stage was paused, the others finished a job of 3,000 steps from their heads alone.

**Cause.** K was 2,000 whatever remained of the job, and true gradients that arrived after the last step had no effect.

**Fix.** Staleness is also limited to a sixteenth of the remaining steps, or a quarter with an explicit K, and the last step
waits for every true gradient. The case's loss ratio is now 0.99. A limit that also shrinks near the job's start was not
taken, because a long job must train through an early cut-off.

**Test.** The lead tests in `tests/simulation/test_feedback_wait.py` and `tests/unit/test_trust_and_lead.py`.

**Cost.** In a job's last 32,000 steps, earlier stages pause before the default K. The job record has a new field, and so
has each step record, which the audit checks.

## 45: a stage that stayed slow cost 34 to 70% of loss

**Found by** the model-run `learning` check.

**How it showed.** A CTC model with one slow stage ended at 0.25 against 0.165.

**Cause.** The earlier stage finished the job from its head alone (bug 44). The slow stage shed its head, and so learned at
about a third of its rate.

**Fix.** The lead limit of bug 44. Only jobs of at least 32,000 steps that may use old weights (bug 43) shed. The case now
ends at 0.173 against 0.165. In a built-in job of 3,000 steps, a slow stage cost 8 to 9% with shedding and 4 to 7% without
(three seeds). Its cost in long jobs was not measured.

A rate that falls with the lead was later [rejected](bugs/740-lag-raises-final-loss.md).

**A second attempt.** The first measurements slowed only stage 1. A slow last stage costs more. These are changes of the held-out loss
against the same seeds without lag, in one process with artificial delays, for jobs of about 1,500 to 3,000 steps and two or three seeds.

| Model and slow stage | Lead of 1/16 | 1/64 | 1/128 | Only the round trip | `backprop` |
|---|---|---|---|---|---|
| Built-in regression, last | 72% | 16% | 10% | 6% | 31% |
| Built-in regression, 1 | 12% | 7% | | 5% | 24% |
| CTC, last | 19% | 15% | | 14% | 13% |
| CTC, 1 | 8% | 5% | | 3% | 13% |
| Encoder-decoder, last | 5% | 6% | | 3% | -2% |
| Encoder-decoder, 1 | 8% | 3% | | 2% | -2% |

So a job under 32,000 steps now leads by 1/128 by default, and a K that exceeds the job no longer selects 1/4. On running workers,
a slow last stage then cost up to 14% (`docs/learning.md`).

**Failed attempts.** With stage 1 slow, none of these gained over 2 points on CTC or the encoder-decoder: a bias ramp of 200 steps, a
filter three times as fast, a late gain that fades only from 200 steps, and a rate that falls later with the lead. A lead that shrinks
with the cube of the remaining share gained less than a small constant fraction. Without interim gradients the loss was higher.

**What remains.** Even the round trip's delay costs over 5% on two models, and no limit can be lower. On those two, the run without lag
is better than `backprop`. Long jobs keep their lead, since they must train through a cut-off.

**Test.** `test_only_long_jobs_of_the_built_in_model_shed` and the lead tests in `tests/unit/test_trust_and_lead.py`.

**Cost.** A slow PyTorch stage also runs its head and the synthetic backward pass, so it is slower still. With the default K, a short
job's earlier stages pause after a few dozen steps of lag.

**A third attempt** kept the weight of late gradients in the mixture at its value for a delay of 3 steps, up to a delay of 32. These are
changes of the loss under lasting lag, in one process, with one to three seeds. It helped some models and harmed others, so it was not kept.

| Built-in regression | CTC | Built-in, depth | Built-in, pendulum | PyTorch dense chain | Encoder-decoder at 0.01 |
|---|---|---|---|---|---|
| -11% | -6% | -2% | 7 to 11% | 6 to 8% | 34% |

Exact steps in the second half of the job gained 14% on the regression and 1% on CTC, and end all training ahead. The lead of 1/4 that
a large K selects tripled the regression's loss, and raised CTC's by 42%. It stays, since a limit that the user sets must bind.
The [trial of bug 209](bugs-learning.md) rejects the heads of some lagging models, but the CTC model on running workers still loses 12%.

## 46: a mild lag made the loss spike

**Found by** the model-run `learning` check.

**How it showed.** With gradients 30 to 80 steps late, a fine-tuning job's checkpoints had 24 to 143 times its initial loss.

**Cause.** A stage without trust followed late gradients alone, and moved several full steps before it saw their effect.

**Fix.** Such a stage waits for each step's own gradients (bug 41), so none is late. In the case, the worst of 20 checkpoints
now has 1.0 times the initial loss, and the job ends at a third of it.

**Test.** `test_stage_without_trust_applies_no_batch_before_its_true_gradient` in `tests/simulation/test_feedback_wait.py`.

**Cost.** That of bug 41.

## 47: fine-tuning diverged without a fault

**Found by** the model-run `learning` check.

**How it showed.** At a rate that suits `backprop`, the training loss of a pretrained regression model rose several times.

**Cause.** A head with a cosine of about 0.3 switched between no trust and full trust. Without it, the stage learned from
gradients that were one or two steps late, smoothed over further steps and taken at look-ahead weights.

**Fix.** The threshold of bug 42 and the wait of bug 41. A stage without trust takes all its gradients at once and has no
look-ahead, and neither has the last stage, so the steps are those of backpropagation. The case's loss no longer rises.

**Test.** `test_steps_without_trust_equal_those_of_backpropagation` in `tests/unit/test_trust_and_lead.py`.

**Cost.** That of bug 41.

## 48: a collapsed model exited 0

- **Found by** the model-run `known` check (`collapse_in_last_step`, `collapse_in_short_job`).
- **Symptom.** Exit 0 after a collapse in the last step, in a job under 128 steps, or at a loss below 0.1.
- **Cause.** The final model was scored in evaluation mode, so a high score alone could only warn. There was no reference
  before step 128, and two margins were absolute.
- **Fix.** Margins near zero are fractions of the loss scale: the mean of the first 32 steps, or 2.5 for a standard
  cross-entropy. The detector keeps references from step 8. A high final score is confirmed by running the last 32 steps
  again, through the workers' own code. The history is read from `final`, not from heartbeats.
  Bugs 213 and 216 amended this.
- **Measured** on 10,240 runs of a NumPy network with Adam: 8 tasks, 5 to 2,000 steps, 1 to 64 examples a step, two rates,
  with and without decay, 10 seeds, and no evaluation that could refute a rise. A collapse multiplies the last layer by 0.05
  after the last step, and counts if the held-out loss rises by half.

  | | Uncollapsed runs failed by their training loss | Collapses found at 12 / 60 / 120 / 600 steps |
  |---|---|---|
  | Before | 374 | 2 / 1 / 0 / 41% |
  | After, standard cross-entropy | 25 | 40 / 72 / 82 / 83% |
  | After, all scales measured | 72 | 54 / 79 / 85 / 87% |

  The 72 have 5% flipped labels and at most 16 examples a step, or fit their targets exactly at a constant rate of 0.03.
  Twelve of them were stopped as diverged, which none was before. The thresholds were chosen with these runs in view.
  Afterwards, 31 real runs of 12 to 400 steps with 8 examples a step, dense and PyTorch, all exited 0 without a warning.
- **Cost.** A suspicious result is built once more and runs up to 64 batches.
- **Models that never had a lower loss.** The evaluation of the last training data now also records the predictions. Outputs that
  have become constant fail a job of any length. Only blanks, or one fixed transcript, fail it from 256 steps, because a healthy
  CTC model starts that way. Test: `tests/cluster/test_constant_predictions.py`. Cost: a longer job that is still on that plateau exits 1.
- **Jobs of 4 to 7 steps** are compared with their lowest two consecutive steps. With 3 steps, that test failed a healthy curve of
  `test_noisy_run_succeeds`. Test: `test_collapse_in_a_job_of_six_steps_fails_the_run`.
- **Three steps, and noisy runs.** A job of 3 steps is compared with its lowest step, with a larger margin. A noisy run fails if all
  repeated steps are above its best mean loss. Neither test failed any of 25,200 generated healthy curves of 3 to 600 steps. The first
  failed up to 2% of those with 2 steps, so it is not used there.
- **Blanks beside another term** count unless that term rises when the clips get other clips' features. A regularizer or a collapsed
  decoder does not, and the sound decoder of bug 315 does. With several CTC terms, all must be constant.
  Test: `tests/unit/test_pytorch_blank_predictions.py`. Cost: up to 64 more forward passes for a model that emits blanks.
- **Blanks in a short job** fail it if its pretrained or restored weights recognized the clips better than chance.
- **A model that never learns** has the losses of a sound run on random labels. `learning/baselines.py` tells them apart by a ridge
  regression of the labels on the features. Tests: `tests/unit/test_baselines.py`, `tests/cluster/test_constant_predictions.py`.
  Cost: a job of 256 steps or more that is still at chance, as in a very long warm-up, exits 1.
- **Open at that time** ([later fixes](bugs/48-useless-model-exits-0.md)): a job of 2 steps, a collapse within the noise of its steps, and
  a model at chance whose labels no linear fit predicts. Other losses have no known level of chance. A short job from random weights
  that emits only blanks cannot be told from a healthy one.

## 51: each new leader reset the divergence detector

- **Found by** the model-run `known` check (`divergence_with_restarts`).
- **Symptom.** With a kill every 300 steps, a diverged job trained to its end.
- **Cause.** The window was not saved, so that a resume would have time to recover.
- **Fix.** It is saved. The job record's `recovery_count` clears it once: at a restore of a window with high blocks, and at a resume after a failure or with
  changed training settings.
- **Cost.** 296 bytes in the last stage's versions.

## 52: short fine-tuning trailed backpropagation

**Found by** the model-run benchmarks in [real-models.md](real-models.md).

**How it showed.** One epoch of Whisper's encoder in 4 stages ended 36 to 79% above `backprop`. A perceptron in 4 stages with
`model.initial_weights` reproduces the gap in 80 steps: 0.875 against 0.624.

**Cause.** Heads earn no trust in a short job, so the stages followed late gradients at a fraction of their learning rate.

**Fix.** Such stages wait for each step's own gradients (bug 41), and take them at the full rate. The perceptron ends at 0.632,
and a pretrained encoder-decoder at 0.125 against 0.129 under `backprop`.

**A collapse remained.** With that fix alone, wav2vec2 ended at 0.293, 0.277 and 2.713 in three seeds, against 0.281, 0.265 and 0.247
under `backprop`. The third emitted only blanks, and exited 1.

**Its cause.** A waiting stage's step still differed from `backprop`'s in two ways. The rule divided the gradient by its usual norm, so
AdamW's steps did not shrink after CTC's large first gradients. It also divided by the usual row count, and not by the step's own.
The two were not tried separately on wav2vec2.

**Second fix.** A pretrained stage is not normalized, and divides by the step's own rows while it waits. A saved state of an earlier
version keeps its normalization, because its moments have that scale. On running workers, all three wav2vec2 seeds now end at
`backprop`'s losses in every digit. After the fixes of bugs 350, 371 and 396, 61 steps of the example gave identical weights under
both rules. The Whisper jobs were not run again. Plain PyTorch still collapses in one seed of
three at the example's rate.

**Tests.** `tests/cluster/test_short_fine_tuning.py`, and `tests/unit/test_fine_tuning_steps.py`, which compares the weights bit for bit.

**Cost.** That of bug 41. With normalization, Whisper's encoder as a classifier of digits reached 0.149 in 200 steps, against `backprop`'s 0.192.

## 122: other betas scaled the steps after a restore

**Found by** a model-run tester.

**How it showed.** After `training.betas` changed from (0.9, 0.95) to (0.9, 0.999), the next step was 6.7 times too large.

**Cause.** The built-in AdamW and SOAP keep their moments as decayed sums, whose scale depends on the betas, which were not saved.

**Fix.** The state holds the betas, and loading rescales the moments so that their bias-corrected means stay the same.
A state of format 3 or earlier has no betas, and is taken to have the current ones.

**Cost.** One more small tensor for each optimizer in version files and checkpoints.

## 179: a resume or restore treated pretrained weights as random

**Found by.** Two independent, model-run tests of this release's fixes (also as bug 202).

**Symptom.** A fine-tuning run that was extended without `model.initial_weights` trusted its head and diverged. With the
setting, its loss fell from 0.224 to 0.029.

**Cause.** Each start decided anew, from the job file and the factory, whether the weights were random.

**Fix.** The setting is inherited (bug 124), and a model that the earlier job found pretrained stays so. The tester's
case now ends at 0.029.

**Test.** The tests of a restore without the setting, and of a factory that stops loading its weights, in
`tests/cluster/test_initial_weights.py`.

**Cost and limits.** None.

## 209: following a head spoiled a regression without any fault

**Found by** an independent, model-run check of the learning fixes.

**How it showed.** A perceptron of two stages with SGD and momentum ended at 0.66 to 0.87 against PyTorch's 0.095, with exit 0. At a rate of
0.05 it diverged, although backpropagation is stable at 0.1.

**Cause.** The loss rises as soon as the head is phased in, at a cosine of 0.15 to 0.5. More weight on the late gradients makes it diverge,
and less weight on the head makes it worse. So no mixture of the two is as stable as backpropagation at that rate.

**Attempts.** Held-out loss in one process, as the mean of two seeds:

| Variant | SGD, 0.02 | SGD, 0.05 | AdamW, 0.01 | CTC model with SGD |
|---|---|---|---|---|
| `backprop` | 0.103 | 0.086 | 0.115 | 0.147 |
| Before | 0.52 | Diverges | 0.28 | 0.159 |
| The full weight for late gradients | Diverges | Diverges | 0.28 | |
| The head's gradient is never scaled up | 0.91 | Diverges | 0.40 | 0.159 |
| The same, and a quarter of that gradient | 1.26 | Diverges | 1.10 | 0.168 |
| Trust only from a cosine of 0.4 | 0.23 | 0.32 | 0.090 | |
| Trust only from 0.7 | 0.106 | 0.158 | 0.090 | |
| **Never trusted** | 0.103 | 0.086 | 0.090 | 0.145 |

**Fix.** A stage whose optimizer has neither `eps` nor `betas` never trusts its head, so its steps equal backpropagation's.

**AdamW.** At 0.01 this model still ended at 2.5 times `backprop`'s loss. The thresholds that
help mean that the head is never followed here, and would end decoupled training for models with such cosines. The ratio of the head's loss to the
model's does not tell the cases apart: it is 0.5 to 1.6 in all of them while the head is followed.

**Cost.** A job with SGD runs at the speed of `backprop`, and does not train through a later stage's outage.

### Adaptive optimizers

**Cause.** The late gradients drive an oscillation. The training loss is up to ten times that of exact steps, and consecutive true
gradients have a cosine of 0.4 to 0.6, against under 0.2 on three models that match `backprop`. With targets of unit scale,
the default rate also ended at three times the loss of exact steps.

**Fix.** `learning/head_trial.py` suspends a head whose gradients are correlated, and rejects it if the loss falls and then rises
again. The correlation alone is not enough: large steps have 0.5 to 0.7 where the head costs little. Held-out loss of seed 0 on running workers:

| Perceptron with AdamW | Before | After | `backprop` |
|---|---|---|---|
| Two stages, 0.01 | 0.00112 | 0.00026 | 0.00025 |
| Three stages, 0.01 | 0.00425 | 0.00164 | 0.00130 |
| Three stages, 0.002 | | 0.00226 | 0.00267 |

The thresholds were chosen on these models. The attention and `dense_pytorch` examples keep their heads to the end.

The trial missed other optimizers with momentum, which have no look-ahead. In one process, Muon, RAdam, Adamax and RMSprop with momentum
ended at 1.7 to 2.0 times `backprop`'s loss. NAdam, Adadelta and plain RMSprop ended below it. A suspension without the test of the
correlation left RMSprop at 1.8 times. So such optimizers follow no head in a job under 32,000 steps, and the three that were run again equal `backprop`.

**Failed attempts,** on the two-stage model at 0.01, which ended at 0.150 against `backprop`'s 0.070:

| Change | Result |
|---|---|
| Half the rate; a quarter | 0.170; 0.244 |
| No extra weight for late gradients; no bias | 0.114; 0.115 |
| Removing each late gradient's main input direction | 0.087, but 0.190 against 0.134 with three stages |
| Rejecting by a step's predicted decrease over the loss | No threshold: 5% in a healthy encoder-decoder, and 3% in a spoiled perceptron |

**Cost.** A stage whose head is suspended or rejected runs at the speed of `backprop`, and waits through an outage. Lag of up to 32 steps
can cause a rejection. Bugs 307 and 308 amended this. Short jobs with NAdam wait although they did not need to.

**A first beta above 0.9** is not damped either. At 0.95, a perceptron ended at 0.0038 and 0.0034 in two seeds, against `backprop`'s 0.0025
and 0.0023. Such a PyTorch stage now also waits in a short job, at the same cost. With exact steps it ends at 0.0021 and 0.0020, in one process.

### The built-in model at high rates

**Cause.** The look-ahead of 4 steps makes it oscillate at a high rate, and with several replicas so do old weights.

**Fix.** It uses no old weights above a rate of 0.004, and a look-ahead of 1 above 0.012. A regression on running workers, in thousandths:

| Rate and replicas | Before | After | `backprop` |
|---|---|---|---|
| 0.03, one; two seeds | 2.48, 2.82 | 1.54, 1.60 | 1.41, 1.27 |
| 0.03, two; two seeds | 6.08, 3.45 | 1.59, 1.76 | 1.40, 1.28 |
| 0.012, two | 2.39 | 1.22 | 1.03 |
| 0.005, two | 1.98 | 1.41 | 1.41 |
| 0.004, two | 2.23 | Unchanged | 1.87 |
| 0.002, two | 3.52 | Unchanged | 3.66 |

**Cost.** Above 0.004, replicas wait for each step's weights and no stage sheds; the speed was not measured. In twelve classification runs at
0.015 and 0.02, the shorter look-ahead changed the loss by -9 to 5%. The thresholds were chosen on the regression.

### What remains

With K set or in a long job, undamped momentum follows its head, since the job must train through an outage. RAdam ended at 2.3 times
`backprop`'s loss after 32,000 steps (`tests/known_bugs/test_lasting_lag_loss.py` has a shorter job). These attempts failed, on a
perceptron of three stages in one process with one seed:

| Change | Loss over `backprop`'s |
|---|---|
| A look-ahead of 4 for RAdam, Adamax and Muon | 1.8 to 2.2 |
| The same with the full weight of late gradients | 1.2 to 1.5, but the head is followed in at most 22% of the steps |
| A look-ahead of 9 or 19 at a first beta of 0.95 | 1.7 and 2.0, against 1.5 with 4 |
| A first beta of 0.5 to 0.8 beside the head, without trials | 1.8 to 3.8 |

### Changed tests

`tests/cluster/test_numerical_audit.py` ran at a rate of 0.01, where passes no longer use old weights. It now runs at 0.004 too, and
requires tags of differing steps only there. The single run at 0.03 that showed the bug passes with its original limit, as
`test_single_run_of_the_built_in_model_at_a_high_learning_rate_is_close_to_backpropagation`.

## 213: a short job whose late data is harder exited 1

- **Found by** an independent, model-run check of the fix of bug 48. It was never released.
- **Symptom.** A healthy job of 96 steps that turned augmentation on in epoch 8 "ended worse than it had been".
- **Cause.** The final weights' losses on the last steps were compared with earlier losses on easier data.
- **Fix.** The steps of the best period are run again instead, and the held-out loss must show half of the rise. The first change
  alone was not enough: training on noisy data also doubled the loss on clean data.
- **Cost.** The table of bug 48 was measured before this change.

## 216: a huge initial loss hid a collapse

- **Found by** an independent, model-run check of the fix of bug 48. It was never released.
- **Symptom.** With targets of 1000 +- 10, the loss went from 1e6 to 6.5 and then to 341, with exit 0.
- **Cause.** The margins were fractions of the first steps' loss, without a bound.
- **Fix.** The loss scale is at most about the loss of a constant prediction: the targets' variance in the first 16 microbatches
  (for the user's own loss, their standard deviation if that is larger), or 2.5 for class labels. A bound relative to the best
  loss was rejected, since the loss of an exact fit varies by any factor.
- **Cost.** Those 16 reads at each start of a regression job.

## 227: further training of a converged model was stopped as diverged

- **Found by** an independent, model-run check of the fix of bug 48. It was never released.
- **Symptom.** A regression loss of 2e-4 rose to 1e-3 while the rate was high. The job failed, although it would have ended lower.
- **Cause.** The loss scale was that of the first steps, which left no margin near zero.
- **Fix.** Stopping a job uses the scale's upper bound, the loss of a constant prediction. The verdict keeps the measured scale.
- **Cost.** A user's own loss that is multiplied by a small factor is not stopped early, as in 0.3.0; such a job fails at its end.

## 243: A resume took a model with a zero matrix for a pretrained one

**Found by** an independent, model-run check of recipes.

**Symptom.** After a resume, a stage lost its trust and stopped as soon as the next one was paused.

**Cause.** The fix of bug 221 filled zero matrices with values that do not depend on the seed, also in jobs without `model.initial_weights`.

**Fix.** It does so only if that setting names a file that is gone.

## 245: A custom optimizer got the peak rate in its first step

**Found by** an independent, model-run check of recipes.

**Symptom.** With an optimizer that keeps the rate in its state, the weights were 1e-4 from plain PyTorch's instead of 3e-8. Prodigy ended a
CTC job at 0.125 instead of 0.003.

**Cause.** Since the fix of bug 138, step 0 of any user code ran at the unscaled rate, in case it assigned a rate.

**Fix.** The dry run makes a trial step, and only an optimizer that assigns a rate in it gets that treatment.

**Test.** `test_the_first_step_of_user_code_that_assigns_no_rate_gets_the_warmup`. Prodigy, MADGRAD, and six optimizers of
`pytorch_optimizer` then matched plain PyTorch with one optimizer a stage, bit for bit over 40 steps.

**Cost.** One more trial step at start, for an optimizer with a hook or such an assignment.

## 253: a stage without trainable parameters held the chain

- **Found by** an independent, model-run check of outages. It was never released.
- **Symptom.** With a frozen front end, the next stage made 8 steps in an outage instead of K = 300.
- **Cause.** Trust is a cosine of weight gradients, which is 0 without weights. So each step waited for its true gradients.
- **Fix.** Such a stage has a trust of 1, and sends no interim gradients. K and the lead limit still bind it.
- **Cost.** None. A trainable stage before a `detach()` still waits, since its gradients may start later.

## 307: NAdam, RAdam and Muon waited through an outage despite an explicit K

- **Found by** an independent, model-run check of the fix of bug 209.
- **Symptom.** In a job of 20,000 steps with K = 300, the first stage made no step in an outage. It was never released.
- **Cause.** Only the job's length decided whether such an optimizer follows its head.
- **Fix.** It also does so if `limits.max_staleness_steps` is set.
- **Cost.** Such a job has the loss of [bug 209](bugs-learning.md) again.

## 308: one early trial ended training through outages for a whole long job

- **Found by** an independent, model-run check of the fix of bug 209.
- **Symptom.** A regression of 40,000 steps had no trust from step 570 on, and made no step in an outage.
- **Cause.** A rejection was permanent.
- **Fix.** A rejected head has another trial at four times the step, in the first 15% of the job.
- **Still open.** A head that keeps raising the loss is rejected again, and its stage waits. Following this one gave 13 times
  the training loss, and the attempts of [bug 209](bugs-learning.md) found no stable step. See `tests/known_bugs/test_waiting_stages.py`.

## 311: a stage under `torch.no_grad()` holds the chain

- **Found by** an independent, model-run check of the fix of bug 253.
- **Symptom.** Its trust is 0, so the next stage makes about 10 steps in an outage instead of K.
- **Cause.** Its parameters are trainable, but get no gradient from which to measure trust.
- **Fix.** A stage whose outputs have no graph in the dry run has a trust of 1 after four steps in which its head's gradient reached no
  parameter. That ends with its first gradient or change of a buffer, other than BatchNorm's.
- **Rejected.** Without the condition on buffers, a stage that a counter unfreezes in step 1,200 of 2,500 ended at a loss of 2.55 instead
  of 2.51, with K = 300. It still waits, as any stage that does not trust its head does.
- **Cost.** The profile has a new optional field, `no_grad_stages`. A new leader waits for up to 32 steps, since the count is not saved.

## 352: a model that never learns exits 0 on long clips or a rare class

- **Found by** an independent, model-run check of the fix of bug 48.
- **Symptom.** At a rate of 1e-9, jobs of 433 and 708 steps exit 0 on 100-frame clips with one label each, and with a 5% minority class.
- **Cause.** The linear fit needs 256 label changes among the rows of the last 32 microbatches.
- **Attempts.** Each would fail healthy jobs, so none was kept. They were measured outside a run.

  | Change | Result |
  |---|---|
  | Fit fewer clips | With 8 features and 16, 32 or 64 examples, the fit finds a signal in 5, 1.3 and 0.25% of 2,000 sets of random labels. |
  | Count examples instead of changes | No false signal with a 5% class. But a healthy perceptron in plain PyTorch (300 steps at 1.2e-4) ends at 0.96 to 1.06 times the constant prediction's loss in five seeds, and the verdict fails it from 0.98. |
  | Fit 4,096 clips, beyond the 32 microbatches | It finds 18 to 20 of 20 idle models with balanced classes, and 6 to 12 with a 5% class. But the loss of so few clips is noisy: the optimal classifier of two classes 1.2 deviations apart fails in 15 of 1,000 jobs with one clip a microbatch, and in 3 with two. |

- **Fix and test.** See [the later fix](bugs/352-few-label-changes.md).

## 357: AdamW with `OneCycleLR` no longer trained through an outage

- **Found by** an independent, model-run check of the fix of bug 209.
- **Symptom.** With default betas, stage 0 had no trust and stopped as soon as the last stage was paused.
- **Cause.** The scheduler writes a first beta of 0.95 when it is built, and a short job waits above 0.9.
- **Open.** Judging a cycled momentum by `base_momentum` let the case lead by 143 steps again. It was undone, because it raised the
  loss (bug 374), which is worse than waiting.
- **Test.** `test_adamw_with_the_default_momentum_cycle_follows_its_head`, an expected failure.

## 358: the collapse test needs the files that the factory loads

- **Found by** an independent, model-run check of the fix of bug 342.
- **Symptom.** A job whose loss rose with its curriculum wrote and scored `final`, and then exited 1 because its pretrained file
  had been deleted.
- **Cause.** After such a rise, `measure_step_losses` builds new training stages to tell harder data from a collapse.
- **Fix.** A small file has a snapshot (bug 345). If the factory still fails, the model that the evaluator has kept scores the same
  steps. Skipping the measurement would let a collapsed model exit 0.
- **Cost.** Those losses are in evaluation mode, and of weights without the look-ahead.

## 371: positional encodings made an untrained model count as trained

- **Found by** an independent, model-run check of the fix of bug 350.
- **Symptom.** A seeded CTC model stayed on the blank plateau and exited 1.
- **Cause and fix.** The spectra of buffers counted. Only those of parameters do now.

## 374: AdamW with a momentum cycle ended at 1.6 to 1.9 times the loss of backpropagation

- **Found by** an independent, model-run check of the fix of bug 357.
- **Cause.** That fix let the stage follow its head while the first beta was up to 0.95.
- **Fix and cost.** It is undone, so bug 357 is open again.
- **Test.** The strict expected failure of bug 357 fails if the stage follows its head.

## 429: the collapse test's fallback scored the averaged weights

- **Found by** an independent, model-run check of the fix of bug 358.
- **Symptom.** With `average_decay` and a deleted pretrained file of 8 MB, a sound run exited 1. It was never released.
- **Cause and fix.** The losses of the average were compared with those of the trained weights. The fallback now scores the trained ones.
