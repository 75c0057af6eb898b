# Bug 138: A learning rate that a step hook set was discarded

**Found by** an independent, model-run check of recipes.

**Symptom.** A warm-up scheduler in a post-hook left the rate at 1e-6.

**Cause.** Each step scaled `lr`, and then wrote the former value back.

**Fix.** Without an `LRScheduler`, a rate that the user's code sets is kept in its group, is saved, and replaces the
job's schedule. From then on the rule's factor scales the change of the weights instead of the rate.

**Test.** `tests/unit/test_pytorch_step_hooks.py`.

**Cost.** A copy of the weights in such steps, and the key `kinetic_own_lr` in the groups of an optimizer with the
user's code.
