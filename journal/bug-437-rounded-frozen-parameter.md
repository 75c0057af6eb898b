# Bug 437: a new leader's frozen parameter counted as a write

- **Found by** an independent, model-run check of the fix of bug 425.
- **Symptom.** With processors that round a seeded parameter differently, a change of leader failed the job.
- **Cause and fix.** The leader sent its saved values. A replica that gets frozen values now compares only single passes.
- **Test.** `test_frozen_parameter_that_a_new_leader_rounds_differently_is_no_write`.
- **Cost.** Such a replica can miss a rare write, which is open as a part of bug 399.
