# Bug 300: A hook that logged the rate read it without the warm-up and decay

**Found by** an independent, model-run check of the fix of bug 191.

**Symptom.** With `statistics["lr"] = group["lr"]`, a hook's weight decay of `exp(-0.5 * lr)` ended at a loss of 2.874 instead of 2.7035.

**Cause.** A store to the key `"lr"` of any dict counted as an assignment of the rate.

**Fix.** A store does not count if its target is known to be no group: a local variable that only gets new dicts, or a global, a
closure variable or an attribute that holds a dict without `"params"`. Nor does one whose value is `x["lr"]` or `float(x["lr"])`,
whatever its target, since a copy computes no rate.

**Test.** `tests/unit/test_pytorch_rate_recipes.py`.

**Cost.** None in a step.

**Open**, with an `xfail` row: any other value, stored in an argument, an alias or an item, such as `history[step]["lr"]`. That target may be a group, as
in the row `191-logging`, so ignoring it would repeat bug 191. A trial step cannot decide, because the store may first run much later.
Ignoring stores to arguments and items passed the row for an argument. It was undone, because it broke 14 tests of hooks that do assign
the rate. Each of the three targets has an `xfail` row.
