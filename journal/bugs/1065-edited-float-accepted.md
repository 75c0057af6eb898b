# 1065: a restore accepts a small edit of one large float value (fixed for whole numbers and short decimals)

- **Found by** a model-run tester, who changed one of 128,000 years by 5.
- **Cause.** Floats are compared by random projections, within 0.0001 of a block's norm, because features round differently on different processors. That grows with the values' mean and with the block.
- **Fix.** A block whose float labels are all whole numbers, at most 64 an example, also has their checksum. It counts only if both digests have one, so earlier records and rounded values stay valid.
- **Rejected.** The same for features or waveforms: two decoders may differ by 1 in a few samples, which the tolerance accepts today. A tolerance relative to the spread instead of the norm
  still grows with the block, and could refuse nearly constant outputs of a teacher model.
- **Test.** `test_digest_detects_an_edit_of_one_large_whole_target` in `tests/unit/test_data_digest.py`.
- **Second fix.** The checksum also covers decimals of up to 6 digits, as a table has, and features of at most 64 values an example. A computed float32 is such a decimal with a probability under 0.12,
  so a block needs 8 fractions or none (`test_digest_detects_an_edit_of_one_large_decimal`). A job with one of 6,400 targets changed by 0.25 resumed before, and is now refused.
- **Cost.** One more comparison of such arrays; not measured. A factory that rounds a processor-dependent result to a few decimals is refused if a last digit changes.
- **Rejected.** A tolerance from the other blocks' errors: a rare rounding difference, as of one decoded sample, would look like an edit and block a restore.
- **Open.** Computed floats and large arrays (`test_digest_detects_an_edit_of_one_large_fractional_target`, xfail). The accepted rounding errors of a block add up to more than such an edit.
