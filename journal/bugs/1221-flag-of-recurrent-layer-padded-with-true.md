# 1221: a boolean input of a recurrent layer was padded with True

- **Found by** a model-run tester of the fix of [1220](1220-padding-used-as-number.md). The fix of [1060](1060-extra-inputs-padded-with-zero.md) caused it. No release had it.
- **Symptom.** A bidirectional GRU read a voicing flag of each frame. With 6 of 16 seeds, its weights under `backprop` differed from plain PyTorch's by about 0.0002 after two epochs, with exit 0.
- **Cause.** The trial counts the outputs that change with the padded features. A GRU's response decays until it is rounded away, at a frame that varies with any input, so True lowered that count by chance.
- **Fix.** If only that count falls, it must halve, or fall below the number of outputs that change by more than 0.0001 of the largest one under zero padding.
  The fix of [1420](1420-padding-mistaken-for-a-mask.md) has since replaced that count.
- **Rejected.** The tolerance alone misses the mask of an attention layer with a small layer scale, and halving alone that of local attention.
- **Test.** `test_flag_of_a_recurrent_layer_is_not_taken_for_a_mask` and `test_mask_with_a_weak_or_local_effect_masks_the_padded_frames` in `tests/unit/test_extra_input_padding.py`.
- **Cost.** At start, two more passes on the CPU for such a value. Not measured.
