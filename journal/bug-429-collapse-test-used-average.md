# Bug 429: the collapse test's fallback scored the averaged weights

- **Found by** an independent, model-run check of the fix of bug 358.
- **Symptom.** With `average_decay` and a deleted pretrained file of 8 MB, a sound run exited 1. It was never released.
- **Cause and fix.** The losses of the average were compared with those of the trained weights. The fallback now scores the trained ones.
- **Test.** `test_collapse_test_outlasts_a_file_that_the_factory_loads`.
- **Cost.** None.
