# 1004: a run with stacked microbatches and a random extra input could not resume

- **Found by** a model-run test of the fixes.
- **Symptom.** A run of 0.4.0 was refused, and so was the remedy, because `cluster.batch_microbatches` is fixed. The fix of bug 961 caused
  it.
- **Cause.** Every extra input without a constant padding was refused, although arbitrary values beyond a clip's end mark nothing.
- **Fix.** Only tokens and arrays that may be masks are refused: those with two values, or with two axes of time.
- **Test.** `test_stacking_accepts_values_for_each_frame_without_a_constant_padding` in `tests/unit/test_factory_padding.py`.
- **Cost.** None.
