# 876: `squeeze()` on one clip raised an `IndexError`

**Found by** a model-run check of 0.4.0.

**Symptom.** A classifier that calls `squeeze()` crashed in `passes/frames.py` on a microbatch of one clip.

**Cause.** The search for the clip axis took the first sample's rank for that of all.

**Fix.** It uses the samples of the highest rank, and a loss of rows gets the axis of one example back.

**Test.** `test_classifier_may_squeeze_the_outputs_of_one_clip` in `tests/unit/test_pytorch_irregular_outputs.py`.

**Cost.** None.
