# 1423: a mask keeps zero padding if another layer reads the padding unmasked (open)

- **Found by** a model-run tester of the [padding trial](../label-padding.md), in the trial alone and not on workers. Release 0.4.0 pads every mask with 0.
- **Symptom.** Without `collate`, attention gets no masked frames if its mask is followed by a plain mean, or by the unmasked convolutions of a Conformer. A name that ends in `padding_mask` gets True.
- **Cause.** The outputs depend on the padding with either value, so the trial has no evidence for True.
- **Attempt.** Neither the count of affected outputs nor the four comparisons of [1420](1420-padding-mistaken-for-a-mask.md) find the mask before a plain mean. Accepting a smaller error instead of none
  was rejected by reasoning: any input changes the error, which caused bug 1221. Tracing the input to an attention function's mask argument is untried.
- **Test.** `test_mask_of_attention_before_an_unmasked_mean_masks_the_padded_frames` in `tests/unit/test_extra_input_padding.py` (xfail).
