# Bug 135: A seed at module level gave processes different models

**Found by** an independent, model-run check of recipes.

**Symptom.** Evaluation and lent workers built another random projection than the stage's replicas.

**Cause.** The factory's module was imported after the generators had been seeded, so only a process's first call used
the module's seed.

**Fix.** The generators are seeded again between the import and the call.

**Test.** `tests/unit/test_pytorch_layouts.py`.

**Cost.** Such a module now gets `training.seed`. A resumed run therefore has other values in random tensors that are
not in its `state_dict`.
