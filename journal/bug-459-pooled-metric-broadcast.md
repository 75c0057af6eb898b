# Bug 459: a NumPy metric of pooled frames broadcast its targets

- **Found by** an independent, model-run check of the fix of bug 433.
- **Symptom.** It reported 1.04 instead of 0.07.
- **Cause and fix.** The first shape that passed the rotation of frames was taken. One that also passes that of clips is now preferred.
- **Test.** `test_a_numpy_metric_of_pooled_frames_compares_each_clip_with_its_own_target`.
- **Cost.** A few more calls of such a metric at the start.
