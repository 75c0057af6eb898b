# 1003: mixup in the data set turned held-out classes into float targets

- **Found by** a model-run test of the fixes.
- **Symptom.** A healthy job exited 1 with a held-out loss of 19 for a true 0.17.
- **Cause.** The fix of bug 964 compared the splits' labels only if the corpus had `validation_collate`.
- **Fix.** It always compares them.
- **Test.** `test_held_out_classes_fit_soft_labels_of_the_training_examples` in `tests/unit/test_factory_padding.py`.
- **Cost.** None.
