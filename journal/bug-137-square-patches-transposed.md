# Bug 137: Square channel-first patches were trained on transposed targets

**Found by** an independent, model-run check of recipes.

**Symptom.** With as many bands as frames, the exported model's loss was 0.95 instead of 0.010.

**Cause.** The first output axis of the right size was taken for time.

**Fix.** Among axes of equal size, time is the last one if it is last in the features. A time-major output with as many
clips as frames is still ambiguous.

**Test.** `tests/unit/test_pytorch_layouts.py`.

**Cost.** None.
