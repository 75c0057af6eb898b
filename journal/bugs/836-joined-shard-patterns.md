# 836: shard patterns joined by `::` lost the second corpus

- **Found by** the model-run `reports` check (`tar_double_colon_drops_shards`).
- **Symptom.** `a/{0..1}.tar::b/{0..1}.tar` trained on `a` twice and never on `b`, with exit 0.
- **Cause.** WebDataset separates patterns with `::`, and fsspec chains file systems with it. The whole text went to fsspec, which kept the
  first part.
- **Fix.** `data/factory/tar/patterns.py` splits at `::`, except after a file system that wraps another, such as `simplecache`.
- **Test.** `test_patterns_name_the_shards_of_a_shell_and_of_webdataset` in `tests/unit/test_tar_shards.py`.
- **Cost.** A run that was started on such a pattern has other data now, so its resume is refused.
