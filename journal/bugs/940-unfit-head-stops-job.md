# 940: a built-in head that did not fit stopped the job

**Found by** the work on [874](874-speaker-models.md).

**Symptom.** A valid model, such as one with flattened logits, was refused under the default rule, at the start or on a later batch.

**Cause.** The built-in head guesses the last stage's outputs from samples, and any error of that guess was the job's.

**Fix.** `OptionalHead` predicts a zero gradient for a batch that it cannot score, and warns once. The stage then learns from true gradients. An error of `create_head` or of its module still stops the job.

**Test.** `test_stage_without_a_fitting_head_learns_from_true_gradients` in `tests/unit/test_pytorch_irregular_outputs.py`. One run each of a three-stage classifier on real processes ended at a held-out loss of 0.572 without a head, 0.599 with one, and 0.595 under `backprop`.

**Cost.** Such a stage cannot train through an outage of a later one.
