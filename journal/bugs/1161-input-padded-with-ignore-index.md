# 1161: a float input that a stage reads was padded with the loss's `ignore_index`

- **Found by** a model-run tester of the fix of [1069](1069-other-padding-values.md), which caused it. No release had it.
- **Symptom.** A model with a pitch embedding and a mean over frames got the pitch -100 in its padding. The job exited 0 with a held-out loss of 1.10 instead of 0.87.
- **Cause.** The value saturated the softmax, and the exact zeros of the gradient were taken for ignored padding. The trial compared the number of outputs that the padded features affect, not the outputs.
- **Fix.** An extra input gets a constant of the loss only if the model's outputs equal those with 0.
- **Test.** `values_that_saturate_the_loss` in `tests/unit/test_extra_input_padding.py`.
- **Cost.** At start, two more passes on the CPU for each constant and extra input.
