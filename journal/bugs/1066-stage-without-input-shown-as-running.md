# 1066: a stage without input was shown as running

- **Found by** the model-run [check of the promises](../promise-check.md).
- **Symptom.** In a cut-off, the stages behind a paused or silent one showed `running` and no reason.
- **Cause.** The diagnosis knew only the limits that later stages impose.
- **Fix.** A stage without a batch or a running pass, whose predecessor is held up by a stage that cannot advance, has `is_awaiting_input`, a reason and that stage as `stage_at_fault`. The table and the dashboard show it as `waiting`; see [1380](1380-undocumented-limit-in-status.md).
- **Test.** `test_stages_without_input_name_the_stage_that_is_cut_off`.
- **Cost.** None expected, not measured.
