# 1561 and 1562: a hook with drawn, saved state was refused once it also logged

**Found by** an independent, model-run check of the fixes of bugs 298 and 345, which caused them. No release had them.

**Symptom.** `create_optimizer` drew pruning masks and registered them in `stateful`. With an unsaved counter for logging, the job was refused for that counter (1561).
With a global start time, it failed at step 0 for "a step hook with other effects" (1562).

**Cause.** Both checks compared the trial steps of two optimizers, and each call of the factory draws other masks.

**Fix.** The check of counters loads one saved state into both optimizers. The record of a hook's effects is kept only if two calls of the factory give the same effects. Both jobs now complete on workers.

**Tests.** The two with drawn masks in `test_trial_step_effects.py`.

**Cost.** An edit of such a hook is not detected at a worker's restart, as in 0.4.0 (345). A job with hooks makes three more trial steps at its start, which was not measured.
