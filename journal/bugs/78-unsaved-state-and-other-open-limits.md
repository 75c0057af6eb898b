# 78 and 298: unsaved counters that first act late (fixed in part); 80, 48 and 352 (open)

- **Found by** model-run checks; [bugs-module-state.md](../bugs-module-state.md) and [bugs-optimizers-and-hooks.md](../bugs-optimizers-and-hooks.md) have the first fixes.
- **Cause.** The check at start advanced only a layer's own attributes, and no counter of a hook.
- **Fix.** `validation/variables.py` finds the attributes, items, closures and globals of the user's code. A stage and the loss are probed with their counters' final values. A hook's counters that
  `load_state` does not restore are also set around each integer that it refers to, such as a milestone or a period. Only another result refuses the job, so a counter for a log is accepted.
  With two replicas, a global counter with a threshold of 390 of 400 passes and a hook with a milestone at step 60 exited 0 before. Both are now refused with the counter's name.
- **Not done.** Those integers are not tried in `forward`: each would cost a pass, and would trigger any action at such a count. A library's objects are not entered, because another thread may use their counters.
- **Test.** `REFUSED_PROGRAMS` in `tests/unit/test_contract_models.py`, and the late hooks in `test_contract_optimizers.py`.
- **Cost.** At start, two probes for a stage with a counter, and up to 42 trial steps for a hook with an unregistered one. With such a hook, 19 million parameters in two stages had 52 trial steps instead of 14, and the first step came after 23 s instead of 16 (one run, on shared cores). Only a new job makes them ([1501](1501-trial-steps-overwrite-a-file.md)).
- **Open.** State in a generator, a file or a library, and effects on single passes (`tests/known_bugs/test_unsaved_state.py`).

## Bug 80

An attempt counted the first of two axes as time if it has at least 64 items and three times as many as the second. At 1,000 frames, 60 clips of (100, 2) and (300, 80) then filled 6 and 18 microbatches instead of 1.
But clips of (100, 80) still filled 1, and point clouds of (1024, 3) fell to one a microbatch. It was not kept. A clip and an image can be the same array, so only `Corpus.lengths` can decide.

## Designs that were not built

| No. | Design | Why not |
|---|---|---|
| 78, 298 | Refuse a layer or a hook whose attributes or closure change during the trial passes and steps. | A counter for a log changes too, and [the contract](../../docs/contract.md) allows it. Only its later effect tells the two apart. |
| 78, 298 | Save every number that a layer or a hook refers to. | It would also restore clocks and handles, and cannot reach an iterator or a library's state. |
| 80 | Count the frames of clips of one shape. | Such a clip cannot be told from an image, and every program that follows the documented rule would get other microbatches. |
| 48, 352 | Stricter checks of the final loss. | Each threshold that these cases need would also fail healthy noisy or short jobs. Other tests later fixed [352](352-few-label-changes.md) and most of [48](48-useless-model-exits-0.md). |

Plain PyTorch ends the programs of 48 and 352 with the same useless weights and no error (`test_model_that_never_learns_or_collapses_has_the_weights_of_pytorch`).
They stay listed, because the same checks would miss a collapse that Kinetic's own rule causes.
