# Bug 191: A rate that a hook changed kept that step's factors

**Found by** a model-run check of recipes against plain PyTorch.

**Symptom.** After `group["lr"] /= 2` in step 50, a stage kept 0.0097 instead of 0.05. After a first fix, `float(lr) / 2`,
`max(lr * 0.5, floor)` and `if lr > floor` still went wrong.

**Cause.** The hook read the rate times the warm-up's and the rule's factors, and its result was saved as the new rate.

**Fix.** The rate is a float that carries both values through arithmetic. A hook whose bytecode assigns to an item `"lr"` reads
the unscaled one, while its tensor operations get the scaled one, so it may also decay weights. Other code reads the scaled one.

**Test.** `tests/unit/test_pytorch_step_hooks.py`.

**Cost.** Such a hook logs the rate without the warm-up, and loses that factor if it passes `float(lr)` to a tensor operation.

**Open**, with an `xfail` test: the same computation inside the optimizer's own `step`, or with a variable as the key. Running
such a `step` at the unscaled rate and scaling its change of the weights passed that test. It was undone, because it extends
[bug 245](bug-245-first-step-skips-warmup.md) to the whole warm-up of any optimizer whose assignment never runs.
Calling such a `step` as a hook is called, with unscaled numbers and scaled tensor operations, was tried too. It did not pass that test, and
broke six tests of bugs 245 and 299, because `float(lr)` loses the warm-up.

For a variable as the key, counting every such store in a function that has the constant `"lr"` passed its `xfail` row. It was undone,
because it repeated bug 300 in a hook that decays other entries of a group in a loop and only reads the rate.
