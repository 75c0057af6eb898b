# Bug 366: a rate hook's iterator restarted silently

- **Found by** an independent, model-run check of the fixes of bugs 323 to 325.
- **Symptom and cause.** An iterator's position is not visible, so nothing counted as changed.
- **Fix.** A hook with an iterator is replayed.
- **Test.** `test_a_hooks_schedule_continues_at_the_trained_fraction`.
- **Cost.** A replay repeats what the hook logs. The fix of bug 385 extends this to generators and global iterators.
