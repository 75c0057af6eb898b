# Bug 393: a milestone that a rate hook had removed was applied again

- **Found by** an independent, model-run check of the fixes of rate hooks.
- **Symptom.** After a resume, the rate stayed ten times too low. It was never released.
- **Cause and fix.** Only existing entries were saved. A removed item or attribute is now saved as a deletion.
- **Test.** The rows of `test_a_hooks_schedule_continues_at_the_trained_fraction` with `create_hook_with_pending_milestones`.
- **Cost.** None.
