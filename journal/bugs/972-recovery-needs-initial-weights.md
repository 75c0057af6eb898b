# 972: a recovery never ends once `model.initial_weights` is gone

**Found by** a model-run tester of the operator's tools.

**Symptom.** The first machine began a recovery. Each later one exited with "stage 0 has no saved version yet", and the recovery waited for them.

**Cause.** `join_job` took a trusted process for a complete store, but a recovery adds the trust before any commit record.

**Fix.** It also skips that check while a recovery is in progress.

**Test.** `test_machine_needs_no_initial_weights_while_the_store_is_rebuilt`. **Cost.** One read at a machine's start.

**The same mistake elsewhere.** `require_finished_job` also believed such a store ([bug 911](911-finished-job-needs-data.md)).
