# Bug 87: A model that ends in an activation could not train

**Found by** the model-run `recipes` check.

**Symptom.** A sigmoid with `BCELoss` was refused, and a softplus failed with a NaN.

**Cause.** The built-in head passed unbounded values to the user's loss.

**Fix.** The dry run selects an activation for the head (`head_activation.py`): a softmax or its logarithm if the
model's outputs are normalized, and otherwise the widest range on which the loss and its gradient are finite.

**Test.** `tests/unit/test_pytorch_unseen_batches.py`.

**Cost.** A few more calls of the loss at start.
