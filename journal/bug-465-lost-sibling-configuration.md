# Bug 465: a second import lost a configuration of some examples

- **Found by** an independent, model-run check of the fix of bug 458.
- **Symptom.** The targets' magnitude was 0.77 instead of 2.92, and the job exited 0.
- **Cause and fix.** Six compared examples did not show that a sibling was needed. That fix is undone, so the job is refused.
- **Test.** The strict expected failure of bug 458 requires the refusal.
- **Cost.** Bug 458 stays open.
