# 448: reference cycles that outlive a pass held seconds of activations

- **Found by** a model-run check of the fix of bug 416.
- **Cause.** Only a full collection frees them, and those were at least a second apart. The freed pages also stayed resident, so the size could not show whether a collection had helped.
- **Fix** (`passes/garbage.py`). Growth by 64 MiB causes a collection at once, with the heap trimmed before and after it. After three in a row that free under 16 MiB, growth waits for the interval again.
- **Result.** With a cycle of 4 MiB in each of 3,000 passes, the worker peaked at 365 MiB instead of 1,379.
- **Cost.** That job took 37 s instead of 29 (one run each, on shared cores). Any job reads its resident size before each pass (0.04 ms) until those three collections have happened.
  Cycles that hold only a GPU's memory are still collected at intervals.
- **Test.** The last two of `tests/unit/test_pytorch_garbage.py`.
