# Bug 71: a callback's random draw changed the held-out split

- **Found by** the model-run `monitor` check (`callback_changes_held_out_split`).
- **Symptom.** The monitor scored checkpoints on training examples.
- **Cause.** The data factory ran on the evaluation thread with seeded global generators, while the callback drew from them.
- **Fix.** The evaluator's factories run in the owner's thread, before the first callback. Draws while single held-out
  examples are read can still overlap a callback.
- **Test.** `tests/cluster/test_client_faults.py`.
- **Cost.** The first progress line and the checkpoint timer wait for one call of the factories.
