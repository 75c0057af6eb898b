# 877: ordinary Shar layouts and shard patterns were refused

- **Found by** the model-run `reports` check (`shar_layouts_refused`, `tar_patterns_refused`, `tar_incomplete_sample_not_named`).
- **Symptom.** Brace lists, `?`, `[0-2]`, a `._000.tar` beside the shards, an unsharded Shar directory and uncompressed Shar manifests all
  failed. A sample that `decode` could not read was named only by a byte offset.
- **Cause.** The patterns had their own small parser, and the Shar file names were those of Lhotse's defaults.
- **Fix.** `braceexpand`, which WebDataset uses, and fsspec expand the patterns; wildcards skip hidden files. Both Shar layouts open. An
  error of `decode` names the sample and its members.
- **Test.** The tests of patterns, of Shar and of a sample that cannot be decoded in `tests/unit/test_tar_shards.py`.
- **Cost.** One dependency, `braceexpand`.
