# Bug 421: a changing timestamp replaced a hook's saved variables by a replay

- **Found by** an independent, model-run check of the fix of bug 392.
- **Symptom.** After a plain resume, the rate fell from 0.0016 to 0.00004. It was never released.
- **Cause.** The timestamp's initial value counted as an edit, and a replay sees neither the clock nor what `step` changes in a group.
- **Fix.** The fix of bug 392 is undone, except for floats in (0, 1], which may be rates or their factors.
- **Test.** `test_a_changing_timestamp_causes_no_replay`.
- **Cost.** An edit of only another initial value is ignored again. It belongs to bug 298, with `test_a_replay_starts_from_an_edited_divisor`.
