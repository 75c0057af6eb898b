# Bug 425: a rare write to a frozen parameter escaped the comparison

- **Found by** an independent, model-run check of the fix of bug 399.
- **Symptom.** A target network that was copied once in 100 passes was not saved after `--from`.
- **Cause and fix.** Only single passes were compared. Frozen parameters are now compared with their values before the first pass.
- **Test.** `test_write_to_a_frozen_parameter_between_two_comparisons_stops_the_job`.
- **Cost.** None.
