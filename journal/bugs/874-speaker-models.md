# 874: speaker models crashed in the predictor

**Found by** the model-run `connectors` check.

**Symptom.** "the predictor of stage 0 raised ..." for x-vectors and for diarization.

**Cause.** The head's loss assumed one class index for each row of logits.

**Fix.** It folds the classes into the width of an embedding, and accepts one-hot frame labels and multiple labels.

**Test.** `test_heads_fit_other_labels_than_classes` in `tests/unit/test_huggingface_recipes.py`.

**Cost.** None.
