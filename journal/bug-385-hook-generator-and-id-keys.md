# Bug 385: a rate hook with a generator, or with ids as keys, restarts

- **Found by** an independent, model-run check of the fixes of bugs 362 and 377.
- **Symptom.** A generator restarts silently. A hook whose factory fills a dictionary keyed by `id(parameter)` restarts with a warning.
- **Cause.** A generator's position cannot be saved, and the paths of that dictionary's values contain the ids.
- **Fix.** Generators and module-level iterators are replayed, which the fix of bug 387 made safe. A path has the name of a parameter or
  a group instead of its id.
- **Test.** `test_a_hooks_generator_continues_after_a_resume`, `test_a_global_iterator_continues_in_a_new_process` and
  `test_a_hook_that_cannot_be_replayed_continues_after_a_resume`.
- **Cost and limits.** A replay repeats what the hook logs. Bug 298 lists the iterators that cannot be replayed, which now cause a warning.
  The check of a restore also prints that warning for a module-level iterator, although the workers replay it.
