# 1520: passes crossed the bound of a hook that branches without `item()`

**Found by** an independent, model-run check of the fix of [bug 1400](1400-every-hook-pays-for-bounds.md), which caused it. No release had the bounds.

**Symptom.** A post hook clamped a gain unless `torch.equal` showed it within its bounds. On workers with a look-ahead of 4 steps, 30 and 24 passes of two runs were beyond a bound, and none with an unconditional clamp.
In one process, `torch.allclose`, the length of `nonzero` and a branch in `torch.inference_mode` did the same.

**Cause.** The detector took only one operator for a branch: the one behind `item()`.

**Fix.** After a read of the weights, any operator counts that returns a Python `bool`, or whose result's length depends on a boolean tensor. Two runs on workers then had no such pass.

**Test.** Three cases of `test_each_form_of_write_bounds_the_passes`.

**Cost.** A hook that only logs such a result, as in `weight[weight != 0].mean()`, has the costs of the bounds again. Not measured.

**What remains.** A clip through NumPy calls no operator, so it is noticed only once it changes a value. That is an expected failure of the same test, and part of bug 960.
To count each call of `numpy()` would charge every hook that logs a histogram, and miss a view that was made earlier. That was not built.
