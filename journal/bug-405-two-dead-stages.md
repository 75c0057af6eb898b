# Bug 405: with two dead stages, a replacement joined a live one

- **Found by** an independent, model-run check of the fix of bug 373, which caused it.
- **Symptom.** In a job with one unused slot, one of two replacements took that slot, and a dead stage stayed without a worker.
- **Cause.** The timeout for a dead slot started only after the wait among several silent stages, so the limit on the whole wait expired first.
- **Fix.** Both timeouts run together, and the limit is 21 failure timeouts instead of 14.
- **Test.** `test_replacement_takes_a_dead_stage_despite_another_dead_stage_or_a_repair`. In the case, both replacements had the right slot after 14 s.
- **Cost.** A worker that can claim no slot of a silent stage takes a free one 7 failure timeouts later.
