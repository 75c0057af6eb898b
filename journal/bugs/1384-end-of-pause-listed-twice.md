# 1384: a suspended dashboard listed the end of a pause twice

- **Found by** a model-run test of the fixes of bug 883, on running workers. No release had it.
- **Symptom.** Three stages were paused at K, and resumed while the dashboard was suspended for 45 s. It listed that from the log, and again with the time of its own continuation.
- **Cause.** The log replaced the dashboard's detector for 3 reads after a gap, but the end of a pause takes 30 to confirm.
- **Fix.** Events that are dated up to the end of the gap come from the log, whenever they are confirmed. That compares the monitor's clock with the dashboard's, so an offset between them can repeat an event.
- **Test.** `test_pause_that_ends_in_a_gap_in_the_sampling_is_listed_once`.
- **Cost.** None expected, not measured.
