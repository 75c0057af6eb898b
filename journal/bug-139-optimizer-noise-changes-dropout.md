# Bug 139: An optimizer's random numbers changed dropout masks

**Found by** an independent, model-run check of recipes.

**Symptom.** 25 of 1,002 microbatches got other masks in a repeated run.

**Cause.** The optimizer's thread drew from the global generator while a pass had seeded it.

**Fix.** A leader's first step with the user's code runs seeded, under the passes' lock. If it draws random numbers, so
do all later steps. An optimizer that first draws in a later step is not detected.

**Test.** `tests/unit/test_pytorch_step_hooks.py`.

**Cost.** Such an optimizer's steps no longer overlap with forward passes.
