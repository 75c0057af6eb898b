# 78, 298, 241, 80, 48 and 352: open, with the designs that were considered

None of these designs was built.

| No. | Design | Why not |
|---|---|---|
| 78, 298 | Refuse a layer or a hook whose attributes or closure change during the trial passes and steps. | A counter for a log changes too, and [the contract](../../docs/contract.md) allows it. Only its later effect tells the two apart. |
| 78, 298 | Save every number that a layer or a hook refers to. | It would also restore clocks and handles, and cannot reach an iterator or a library's state. |
| 241 | Repeat each pass from a low and a high start value, which shows its own term and a reset. | Every pass of a stage with a running extremum, such as a quantization observer, would run three times. |
| 80 | Count the frames of clips of one shape. | Such a clip cannot be told from an image, and every program that follows the documented rule would get other microbatches. |
| 48, 352 | Stricter checks of the final loss. | Each threshold that these cases need would also fail healthy noisy or short jobs. Other tests later fixed [352](352-few-label-changes.md) and most of [48](48-useless-model-exits-0.md). |

Plain PyTorch ends the programs of 48 and 352 with the same useless weights and no error (`test_model_that_never_learns_or_collapses_has_the_weights_of_pytorch`).
They stay listed, because the same checks would miss a collapse that Kinetic's own rule causes.
