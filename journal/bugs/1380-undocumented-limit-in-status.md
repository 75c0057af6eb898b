# 1380: `status --json` had a limit that release 0.4.0 does not document

- **Found by** a model-run test of the fixes of bug 1066, on running workers. No release had it.
- **Symptom.** Behind a frozen stage, stages were `waiting` with the limit `"input"` in 10 of 12 reads. Release 0.4.0 lists three limits for that state, and calls it normal before the bottleneck, so a program that looks the limit up fails in the first outage.
- **Cause.** The fix of bug 1066 extended an enumeration.
- **Fix.** As for a handover, a new field carries the fact. `state` stays `running` and `limit` null, as in 0.4.0 and in `/metrics`. The reason, the stage at fault, the table and the dashboard are as that fix left them.
- **Test.** `test_stages_without_input_name_the_stage_that_is_cut_off`.
- **Cost.** None expected, not measured.
