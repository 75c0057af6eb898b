# Bug 452: a hook's view was saved as one of an empty parameter

- **Found by** an independent, model-run check of the fix of bug 413.
- **Symptom.** `--from` failed with "setStorage ... out of bounds".
- **Cause and fix.** An empty slice has the first weight's address. Empty parameters are now left out.
- **Test.** `test_a_view_of_a_weight_is_not_saved_as_a_view_of_an_empty_parameter`.
- **Cost.** None.
