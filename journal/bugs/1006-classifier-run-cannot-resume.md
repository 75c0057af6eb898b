# 1006: a Transformers classifier of 0.4.0 with its own loss could not resume

- **Found by** a model-run test of the fixes.
- **Symptom.** The saved head had another shape. The fixes of bugs 830 and 833 caused it.
- **Cause.** Every stage of Transformers now requests the lengths, and the dry run took that as a sign that examples of one shape are clips.
- **Fix.** That request no longer counts.
- **Test.** `test_examples_of_one_shape_stay_rows_under_a_loss_of_rows` in `tests/unit/test_huggingface_recipes.py`.
- **Cost.** None.
