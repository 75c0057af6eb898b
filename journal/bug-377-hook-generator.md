# Bug 377: a failed replay ended a rate hook's generator

- **Found by** an independent, model-run check of the fixes of bugs 362 to 368.
- **Symptom and cause.** The resume failed with StopIteration, because the replay's guard raised inside a generator that uses tensors.
- **Fix and cost.** The fix of bug 366 was first undone for generators. Since the fixes of bugs 385 and 387, they are replayed again.
- **Test.** `test_a_generator_that_a_replay_closes_starts_anew_with_a_warning`, and the rows with `create_hook_with_tensor_generator`.
