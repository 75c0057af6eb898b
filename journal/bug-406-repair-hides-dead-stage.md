# Bug 406: a repair made a dead stage look live to its replacement

- **Found by** an independent, model-run check of the fix of bug 373.
- **Symptom.** A replacement that started 3 or 6 s after a stage had died took a live stage's unused slot, and the job stalled.
- **Cause.** Another stage's leader rewrote the dead stage's locations, and any new revision counted as a heartbeat, as in bug 379.
- **Fix.** A write that changes only locations is no heartbeat, also for a spare's timeout.
- **Test.** `test_replacement_takes_a_dead_stage_despite_another_dead_stage_or_a_repair`.
- **Cost.** None.
