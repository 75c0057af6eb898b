# 1420: an input that erases features was padded like a mask, and a local attention mask was not

- **Found by** a model-run tester of the fixes of [1220](1220-padding-used-as-number.md) and [1221](1221-flag-of-recurrent-layer-padded-with-true.md), from the leads of their author.
- **Symptom.** Without `collate`, jobs under `backprop` exited 0 with other weights than plain PyTorch's after two epochs. The first two are right in 0.4.0.

  | Extra input | Padding | Largest difference | After the fix |
  |---|---|---|---|
  | A boolean mask of SpecAugment | True | 0.0012 | 3e-8 |
  | An integer that is added before a ReLU and a linear layer | -100 | 0.00013 | 3e-8 |
  | The mask of attention to 2 neighbors | False | 0.00035 | 6e-8 |

  In the trial alone, the boolean target of a hinge loss got True if the outputs were beyond the margin.
- **Cause.** The trial counted the outputs that depend on the later half of the padded features. That says nothing about whether the valid frames are right. The loss's gradient was read at one point.
- **Fix.** `losses/padding_invariance.py` compares an example's outputs with those without its padding; [the decision](../label-padding.md#one-rule-instead-of-the-guesses) has the options.
  It replaces the count and the exception of bug 1221. An output counts as scored if it has a gradient there or at an offset of 10 in either direction.
- **Test.** The programs from `mask_of_spec_augment` to `targets_of_a_hinge_loss` in `tests/unit/test_extra_input_padding.py`.
- **Cost.** At start, each trial has four passes of two rows instead of two of the whole probe, and two more calls of the loss. Not measured.
