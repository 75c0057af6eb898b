# Bug 142: Clips with one label and outputs for each frame were refused

**Found by** an independent, model-run check of recipes.

**Symptom.** The job was refused unless the corpus had a collate function.

**Cause.** Such examples counted as clips only for outputs of rank 2.

**Fix.** With a built-in loss they also do for rank 3.

**Test.** `tests/unit/test_pytorch_layouts.py`.

**Cost.** None.
