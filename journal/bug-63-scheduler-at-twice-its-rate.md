# Bug 63: A wrapped or hooked scheduler ran at twice its rate

**Found by** the model-run `recipes` and `reports` checks.

**Symptom.** A cosine inside a warm-up wrapper reached 0 in the middle of the job, and a scheduler in a step hook
advanced twice a step.

**Cause.** Every scheduler that was constructed was stepped, unless it was in an attribute named `_schedulers`.

**Fix.** A scheduler in any attribute of another is left to that one. A hook's call counts as the step's advance. A hook
that advances it in only some steps stops the job, because a resume replays the schedule from the job's progress.

**Test.** `tests/unit/test_pytorch_step_hooks.py`.

**Cost.** None.
