# 965: the collate function's label padding became class 0

**Found by** a model-run check of recipes and connectors.

**Symptom.** A decoder with `ignore_index=-1` reported a loss of 0.523 for a true 0.572.

**Cause.** `complete_batch` overwrote all padding with 0 or -100.

**Fix.** The model gets any other constant back, through `Batch.fill_padding` ([the decision](../label-padding.md)).

**Test.** `test_model_gets_the_padding_of_the_collate_function` in `tests/unit/test_factory_padding.py`.

**Cost.** A loss that relied on the 0, although its collate function pads with -1, now raises, as it does in plain PyTorch (find 1005). The changelog has the upgrade step.
