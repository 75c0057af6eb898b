# 1160: a mask whose sum is the loss's count was padded with -100 or -1

- **Found by** a model-run tester of the fix of [1069](1069-other-padding-values.md), which caused it for float masks. No release had it.
- **Symptom.** With `losses[mask > 0].sum(), mask.sum().clamp(min=1)` and no `collate`, a job exited 0 with a first held-out loss of 164.5 instead of 1.38, and weighted its batches wrongly.
- **Cause.** Each `cross_entropy` passes an `ignore_index`, which is tried on every extra input. Any lower count was taken for ignored padding, but this one fell because the value was added to it.
- **Fix.** A value that lowers only the count is rejected if its negation raises the count. Labels are exempt, because class weights can do the same.
- **Test.** The `summed` programs in `tests/unit/test_extra_input_padding.py`.
- **Cost.** At start, up to three more passes on the CPU for each such value.
