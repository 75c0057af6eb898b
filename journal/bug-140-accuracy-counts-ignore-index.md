# Bug 140: Accuracy counted the labels that the loss ignores

**Found by** an independent, model-run check of recipes.

**Symptom.** With `ignore_index=0`, accuracy was 0.584 instead of 1.0.

**Cause.** Only -100 was left out.

**Fix.** The loss's `ignore_index`, and classes with a measured weight of 0, are left out too.

**Test.** `tests/unit/test_pytorch_layouts.py`.

**Cost.** None.
