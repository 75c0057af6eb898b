# 1066: a stage without input was shown as running

- **Found by** the model-run [check of the promises](../promise-check.md).
- **Symptom.** In a cut-off, the stages behind a paused or silent one showed `running` and no reason.
- **Cause.** The diagnosis knew only the limits that later stages impose.
- **Fix.** A stage without a batch or a running pass, whose predecessor is held up by a stage that cannot advance, is `waiting` with the limit `"input"`, and names that stage.
- **Test.** `test_stages_without_input_name_the_stage_that_is_cut_off`.
- **Cost.** None expected, not measured.
