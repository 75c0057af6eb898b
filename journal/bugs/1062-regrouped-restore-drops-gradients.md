# 1062: a restore with another stage count drops true gradients (open)

- **Found by** the design of [that restore](../changed-jobs.md), which recorded it as a limit.
- **Symptom.** Layers that are joined with a later stage never get the true gradients that only that stage had at the checkpoint. They have had those batches' synthetic updates.
- **Cause.** A stage has one ledger of feedback, so `_regroup_stage` takes the union of the saved ones. The gradients that had arrived since the last step are dropped with the rule's state.
- **Options, none built.** The intersection of the ledgers counts gradients twice. A ledger for each saved stage needs replayed sums that are masked by parameter, and feedback in the last stage, which has none.
  A checkpoint that waits for all gradients needs a barrier, and does not help existing checkpoints. A refusal would reject nearly every checkpoint but the final one.
- **Test.** `test_restore_with_fewer_stages_replays_every_true_gradient_that_a_layer_lacks` (xfail).
