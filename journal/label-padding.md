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
boolean one that starts with False (with True). Gradients are counted by value and not by vector, because two label arrays may score slices of one
output. A mask that a stage applies changes no gradient of the outputs, so the stages have a test of their own, in evaluation mode (see the next section).

| Option | Why not |
|---|---|
| By name or by value | `completion_mask` and `ignore_mask` may hold the same values. |
| Equal losses with and without padding | A convolution or BatchNorm breaks the equality under either value, and a new classifier's loss hardly depends on its input. |
| A trial of each array alone | If two label arrays score the same outputs, neither lowers a count. So arrays are removed from the set of all that raise no count. |

These were compared by reasoning, and the chosen one by the nine programs of `test_extra_input_padding.py`.

A lower count alone proved too weak: a value must also act as a sentinel and not as a number ([1220](bugs/1220-padding-used-as-number.md)).

## One rule instead of the guesses

The stages' test first counted the outputs that change with the padded features. That count falls whenever a value erases features, mask or not, and it missed local attention
([1420](bugs/1420-padding-mistaken-for-a-mask.md)). The options were compared on 49 small programs with five seeds each, and on 42 Transformers and Conformers with a mask.

| Option | Result |
|---|---|
| Keep 0 unless the loss and the outputs equal those of each example alone | Rejected by reasoning. An unpacked GRU, or two convolutions, never give equal outputs, so their `cross_entropy` would score padded labels again (830). |
| Judge the loss on fixed outputs, and the stages by equality with the example alone, or with half its padding | SpecAugment keeps 0. Three true masks lost their value: two that zero the input of an unpacked GRU, and one of a maximum that no padded frame attained. |
| **The same, and for an input that is 0 in every valid frame also independence of the padded features** | Chosen. Such an input carries information only in its padding. It keeps those three masks. |

Equality is measured at the initial weights on one example, so it is evidence and no proof. An integer that is added before a ReLU and one convolution still gets -100, because the ReLU then
gives the convolution exactly its own zero padding. That job's weights equal those of plain PyTorch on each example alone within 9e-8, and differ from 0.4.0's by 0.0003.
A mask beside an unmasked layer keeps 0 ([1423](bugs/1423-mask-beside-unmasked-layer.md)).
