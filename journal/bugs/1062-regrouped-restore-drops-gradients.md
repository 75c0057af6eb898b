# 1062: a restore with another stage count dropped true gradients

- **Found by** the design of [that restore](../changed-jobs.md), which recorded it as a limit.
- **Symptom.** Layers that were joined with a later stage never got the true gradients that only that stage had at the checkpoint.
- **Cause.** A stage has one ledger of feedback, and `_regroup_stage` took the union of the saved ones. The gradients that had arrived since the last step were dropped with the rule's state.
- **Fix** (`optimizers/outstanding.py`). The ledger is the intersection, and a mask in the saved state lists the parameters that lack each replayed batch. The other parameters get no gradient from it.
  The last stage has no ledger of feedback, so those batches leave its ledger of updates, which then counts them once. They change no buffer and make no optimizer step, because a hook may
  index a schedule of exactly the job's length. Their sum is saved, and added to the following steps at half of a step's rows. The arrived gradients follow their parameters' names.
- **Rejected.** A checkpoint that waits for all gradients needs a barrier, and does not help existing checkpoints. A refusal would reject nearly every checkpoint but the final one.
  Replaying in the client takes up to K steps of the whole model in one process.
- **Not kept.** The correction filters, which describe the error of a head that no longer exists. A backlog of more than 20 steps is weighted down to 20, as the rule does with replays.
- **Test.** `tests/unit/test_regrouped_gradients.py`, and `test_pytorch_model_continues_with_other_stages` in `tests/cluster/test_changed_jobs.py`, which compares each stage's step records with the checkpoint's ledgers.
- **Cost.** Format 6 has three optional entries more, and the weights of a regrouped stage carry a few bytes a parameter. The effect on the final loss was not measured.
