# 964: held-out class ids became float targets

**Found by** a model-run check of recipes and connectors.

**Symptom.** With mixup, every evaluation raised, and the job exited 1 after training. A hand-written cross-entropy reported a wrong loss instead.

**Cause.** The held-out reader converted its labels to the training split's kind.

**Fix.** Integers from `validation_collate` that lack the last axis of the training targets stay classes. The denominator of such a batch is its row count, because it cannot be joined to the reference rows of training; the first fix crashed there, for a loss that is not PyTorch's.

**Test.** `test_held_out_classes_fit_soft_training_labels` in `tests/unit/test_factory_padding.py`.

**Cost.** None.
