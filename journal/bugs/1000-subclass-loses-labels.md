# 1000: a subclass no longer got the labels under a loss of rows

- **Found by** a model-run test of the fixes.
- **Symptom.** A speaker model trained and was scored without its margin, with exit 0. The fix of bug 872 caused it.
- **Cause.** That fix withheld the labels from every model under such a loss.
- **Fix.** A subclass with its own `forward` always gets them, and one for each clip if they were collated so.
- **Test.** `test_subclass_gets_the_labels_under_a_loss_of_rows` in `tests/unit/test_huggingface_recipes.py`.
- **Cost.** None.
