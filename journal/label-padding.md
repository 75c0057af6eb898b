# The padding of labels

**Problem.** A loss of the batch gets the labels as collated. Without a collator Kinetic padded them with 0, which Transformers and `cross_entropy` score
([830](bugs/830-padding-scored.md)). But programs for 0.4.0 may rely on the 0, and the data digests of their runs cover it.

| Option | Why not |
|---|---|
| Always -100 | A transducer that embeds its labels raises. A loss that counts `labels != 0` goes wrong without an error, and PyTorch's CTC loss does not check its targets. |
| -100 only for Transformers | Own stages with `cross_entropy` still score the padding. |
| -100 in `Batch.labels` | The digests change, so no earlier run would resume. |
| **A mask beside the labels, applied if the loss needs it** | Chosen. |

A model of Transformers always gets -100. For any other, the dry run computes the loss of one padded batch with each value. It selects -100 if that raises no error and
scores less: a lower count, fewer outputs with a gradient, or fewer CTC targets. A loss that uses the lengths, or ignores 0, keeps the labels that it had.

These options were compared by reasoning and by the five losses of `test_own_stages_get_the_padding_that_their_loss_ignores`. The trial cannot see into a stage that
computes the loss itself, unless the count or its CTC targets change. The first version skipped the trial if the probed examples had labels of one length; it now masks one label.

The same mask gives a model its own padding token, and returns the `ignore_index` with which a collate function has padded.

## Extra inputs

The default collator padded every extra input with 0 ([1060](bugs/1060-extra-inputs-padded-with-zero.md)). The same trial now covers each integer input (with -100) and each
boolean one that starts with False (with True). It has two more counts. Gradients are counted by value and not by vector, because two label arrays may score slices of one
output. A mask that a stage applies changes no gradient of the outputs, so the trial also changes the padded features and counts the outputs that follow, in evaluation mode.

| Option | Why not |
|---|---|
| By name or by value | `completion_mask` and `ignore_mask` may hold the same values. |
| Equal losses with and without padding | A convolution or BatchNorm breaks the equality under either value, and a new classifier's loss hardly depends on its input. |
| A trial of each array alone | If two label arrays score the same outputs, neither lowers a count. So arrays are removed from the set of all that raise no count. |

These were compared by reasoning, and the chosen one by the nine programs of `test_extra_input_padding.py`.

A lower count alone proved too weak: a value must also act as a sentinel and not as a number ([1220](bugs/1220-padding-used-as-number.md)).
