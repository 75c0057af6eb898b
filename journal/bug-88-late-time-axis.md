# Bug 88: Mostly full-length clips failed in mid-run

**Found by** the model-run `recipes` check.

**Symptom.** The job failed at its first shorter microbatch, and again at each resume.

**Cause.** The dry run's microbatches had one length, so the head took the time axis for a constant one, and raised when
it changed.

**Fix.** After the dry run, the head resamples a frame of another shape, as it does for a stage's other outputs. A
longer search for another length would have changed the heads of existing runs, which could then not resume.

**Test.** `tests/unit/test_pytorch_unseen_batches.py`.

**Cost.** Such a head still treats the channels as frames, as it does for clips of one length. True gradients are not
affected.
