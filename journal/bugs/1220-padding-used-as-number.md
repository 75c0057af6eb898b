# 1220: an array that the program uses as numbers was padded with -100

- **Found by** a model-run tester, who compared recipes under `backprop` with plain PyTorch. The fixes of [830](830-padding-scored.md) and [1060](1060-extra-inputs-padded-with-zero.md) caused it. No release had it.
- **Symptom.** Three recipes without `collate` exited 0 with another model. With `lengths = mask.sum(1)`, the loss skipped every padded clip. With a count of `labels.sum()`, the held-out loss
  was 22.8 instead of 1.21. An integer pitch reached a bidirectional GRU as -100.
- **Cause.** The trial took any lower count for ignored padding. A sum or a saturated activation lowers the counts too. The fixes of [1160](1160-summed-mask-padded-with-constant.md) and
  [1161](1161-input-padded-with-ignore-index.md) covered only a count that the value is added to, and only floats.
- **Fix.** A value that lowers a count must act as a sentinel: twice the value raises or is scored by the loss, or it has the same outputs and loss as the smallest value that is ignored.
  That comparison sets one element, because many would take a sum to the same limit with any value. The others get 1: with 0, the first version missed a transcript of one token. It replaces the check of bug 1160.
- **Rejected.** Testing only whether twice the value lowers the counts: a GRU's count of affected outputs is noisy, so that would pass by chance. Requiring equal outputs, as for floats, would unmask a mask of integers.
- **Test.** The `integer` and `gives_lengths` programs and `test_binary_labels_get_a_sentinel_only_if_the_loss_does_not_add_them` in `tests/unit/test_extra_input_padding.py`.
- **Cost.** At start, up to ten more passes on the CPU for each value that lowers a count. Not measured.
