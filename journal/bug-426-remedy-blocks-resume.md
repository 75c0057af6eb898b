# Bug 426: the remedy for a modified parameter blocked the resume

- **Found by** an independent, model-run check of the fix of bug 399.
- **Symptom and cause.** The error advised `parametrize`, which renames the saved tensor.
- **Fix.** It advises a copy, or a buffer of the same name.
- **Test.** `test_write_that_keeps_the_initial_weights_stops_the_job` checks the remedy.
- **Cost.** None.
