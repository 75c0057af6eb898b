# Bug 373: a replacement that started first joined a live stage

- **Found by** an independent, model-run check of the fix of bug 343.
- **Symptom and cause.** After a resume every stage was silent, so it chose one at random, and the job stalled.
- **Fix.** While several stages are silent, it waits for up to 7 failure timeouts. It then takes one, and keeps watching the others. If its
  stage gets a replica in a lower slot while another is still silent, it frees its slot and restarts. An unbounded wait was not used, since two
  replacements for two dead stages would both wait.
- **Tests.** `test_replacement_that_starts_first_waits_for_the_other_machines` and `tests/cluster/test_early_replacement.py`.
- **Cost.** That wait, and a second build of the model after a move.
- **Still open.** A worker that is restarted before it has moved keeps its slot, as any does.
  `test_restarted_replacement_leaves_for_a_stage_that_stays_silent` is an expected failure.
