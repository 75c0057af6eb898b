# 1065: a restore accepts a small edit of one large float value (fixed for whole targets)

- **Found by** a model-run tester, who changed one of 128,000 years by 5.
- **Cause.** Floats are compared by random projections, within 0.0001 of a block's norm, because features round differently on different processors. That grows with the values' mean and with the block.
- **Fix.** A block whose float labels are all whole numbers, at most 64 an example, also has their checksum. It counts only if both digests have one, so earlier records and rounded values stay valid.
- **Rejected.** The same for features or waveforms: two decoders may differ by 1 in a few samples, which the tolerance accepts today. A tolerance relative to the spread instead of the norm
  still grows with the block, and could refuse nearly constant outputs of a teacher model.
- **Test.** `test_digest_detects_an_edit_of_one_large_whole_target` in `tests/unit/test_data_digest.py`.
- **Open.** Features, and targets with a fraction (`test_digest_detects_an_edit_of_one_large_fractional_target`, xfail).
