# Bug 424: a replay added to a module-level dictionary with integer keys

- **Found by** an independent, model-run check of the fixes of bugs 386 and 392.
- **Symptom.** When a worker led for a second time, the rate jumped, and was 0 for the last 300 of 1,500 steps. It was never released.
- **Cause and fix.** Only added items with string keys were removed before a replay. Since the fix of bug 412, numeric keys are too.
- **Test.** `test_module_level_state_continues_when_a_worker_leads_again`.
- **Cost.** None.
