# 837: concatenated and V7 tar files lost samples

- **Found by** the model-run `reports` check (`tar_ranges_skip_samples`).
- **Symptom.** A V7 shard lost 85% of its samples, and three shards joined by `cat` 22%, with exit 0.
- **Cause.** A range's reader searched for the text `ustar`, which V7 headers lack. It also stopped at an end marker, although the next
  range's reader expects it to read on.
- **Fix.** A header is found by its checksum field, and the reader continues after an end marker. Any other bytes there are refused as
  damage.
- **Rejected.** `tarfile`'s `ignore_zeros` also skips damaged headers. Its checksum test alone accepts a field of NUL bytes whenever the
  block's signed bytes sum to -256, as nearly silent audio can.
- **Test.** `test_ranges_of_concatenated_and_v7_files_have_the_samples_that_webdataset_reads` in `tests/unit/test_tar_shards.py`.
- **Cost.** A run that was started on such a shard has other data now, so its resume is refused.
