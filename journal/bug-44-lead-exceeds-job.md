# Bug 44: one pause cost 20 to 80% of loss

**Found by** the model-run `learning` check.

**How it showed.** While the last stage was paused, the others finished a job of 3,000 steps from their heads alone.

**Cause.** K was 2,000 whatever remained of the job, and true gradients that arrived after the last step had no effect.

**Fix.** Staleness is also limited to a sixteenth of the remaining steps, or a quarter with an explicit K, and the last step
waits for every true gradient. The case's loss ratio is now 0.99. A limit that also shrinks near the job's start was not
taken, because a long job must train through an early cut-off.

**Test.** The lead tests in `tests/simulation/test_feedback_wait.py` and `tests/unit/test_trust_and_lead.py`.

**Cost.** In a job's last 32,000 steps, earlier stages pause before the default K. The job record has a new field, and so
has each step record, which the audit checks.
