# 1007: stacking unmasked an `attention_mask` whose True is padding

- **Found by** a model-run test of the fixes.
- **Symptom.** Stacked microbatches attended to padding, with exit 0.
- **Cause.** The fix of bug 961 assumed 0 for that one name.
- **Fix.** Its padding is measured like any other array's.
- **Test.** `test_stacking_keeps_the_meaning_of_an_attention_mask_whose_true_is_padding` in `tests/unit/test_factory_padding.py`.
- **Cost.** One more read of two examples.
