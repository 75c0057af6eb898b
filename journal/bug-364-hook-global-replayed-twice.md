# Bug 364: a replay added to a global counter of an earlier term

- **Found by** an independent, model-run check of the fixes of bugs 323 to 325.
- **Symptom.** When a worker led for a second time, the rate jumped, and was 0 for the last 300 of 1,500 steps.
- **Cause and fix.** The global still had its old value. In the same job, changing numbers now first get their saved initial values.
- **Test.** `test_a_replay_starts_from_the_first_value_of_a_global`.
- **Cost.** None. The fix of bug 386 extends this to tensors, lists and objects.
