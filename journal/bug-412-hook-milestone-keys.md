# Bug 412: some changes of a rate hook's milestones caused no replay

- **Found by** an independent, model-run reading of the fix of bug 381, and reproduced in one process.
- **Symptom.** After milestones with float keys or with dictionaries as values had moved, or one was added, the saved rate was kept.
- **Cause and fix.** Only removed integer keys with numeric values counted. Any difference in numeric keys does now, except in ids.
- **Test.** `test_a_hook_is_replayed_if_its_list_of_milestones_has_changed` and `test_a_hook_is_replayed_if_an_earlier_milestone_was_added`.
- **Cost.** None.
