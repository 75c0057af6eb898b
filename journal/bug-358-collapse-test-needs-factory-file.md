# Bug 358: the collapse test needs the files that the factory loads

- **Found by** an independent, model-run check of the fix of bug 342.
- **Symptom.** A job whose loss rose with its curriculum wrote and scored `final`, and then exited 1 because its pretrained file
  had been deleted.
- **Cause.** After such a rise, `measure_step_losses` builds new training stages to tell harder data from a collapse.
- **Fix.** A small file has a snapshot (bug 345). If the factory still fails, the model that the evaluator has kept scores the same
  steps. Skipping the measurement would let a collapsed model exit 0.
- **Test.** `test_collapse_test_outlasts_a_file_that_the_factory_loads`.
- **Cost.** Those losses are in evaluation mode, and of weights without the look-ahead.
