# Bug 45: a stage that stayed slow cost 34 to 70% of loss

**Found by** the model-run `learning` check.

**How it showed.** A CTC model with one slow stage ended at 0.25 against 0.165.

**Cause.** The earlier stage finished the job from its head alone (bug 44). The slow stage shed its head, and so learned at
about a third of its rate.

**Fix.** The lead limit of bug 44. Only jobs of at least 32,000 steps that may use old weights (bug 43) shed. The case now
ends at 0.173 against 0.165. In a built-in job of 3,000 steps, a slow stage cost 8 to 9% with shedding and 4 to 7% without
(three seeds). Its cost in long jobs was not measured.

**What remains.** A stage that stays slow still costs a short job up to 15% by default and 18% with a large K, and moving lag up
to 20% (`docs/learning.md`). `tests/known_bugs/test_lasting_lag_loss.py` shows it. A still lower lead limit was not tried, since
it would leave a short job almost no steps in front of a slow stage.

**Test.** `test_only_long_jobs_of_the_built_in_model_shed` and the lead tests in `tests/unit/test_trust_and_lead.py`.

**Cost.** A slow PyTorch stage also runs its head and the synthetic backward pass, so it is slower still.
