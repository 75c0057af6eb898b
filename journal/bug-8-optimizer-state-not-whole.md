# Bug 8: Optimizer state was not saved whole

**Found by** the model-run `recipes` and `reports` checks.

**Symptom.** A step count in `state_dict()` restarted at each resume, int8 state became float32, and bfloat16 state
failed the first commit.

**Cause.** Only `state_dict()["state"]` was saved, through `Tensor.numpy`, and `Optimizer.load_state_dict` casts each
tensor to its parameter's dtype.

**Fix.** All entries are saved, with changed attributes, group values that change in place, and wrapped optimizers.
`state_encoding.py` keeps dtypes and container types, and the uncast values are put back after the load. A first attempt
broke an optimizer that shares its groups with a wrapped one, because `load_state_dict` replaces them; they now keep
their identity.

**Test.** `tests/unit/test_pytorch_optimizer_state.py`.

**Cost.** New entries in the optimizer's `structure` tensor. An object of a user's class in the `state_dict` still stops
the job at its first commit, with its type.
