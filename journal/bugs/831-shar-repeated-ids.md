# 831: Shar cuts with one id got each other's transcripts

- **Found by** the model-run `reports` check (`shar_duplicate_ids_swap_transcripts`).
- **Symptom.** Two corpora that both number their cuts from 0 were written to one shard. Half the clips trained with another clip's
  transcript, with exit 0.
- **Cause.** A byte range has no position in its shard, so a sample's manifest line was looked up by id, and the last line won. Lhotse pairs
  by position.
- **Fix.** For an id that repeats, the reader counts the shard's samples once and pairs by position. A cut's manifest file ends its sample,
  so adjacent cuts may share an id too. An id that starts with a dot is no longer taken for a hidden file.
- **Rejected.** Refusing the shard: no pass precedes the job, so the refusal could come after hours.
- **Test.** `test_shar_pairs_audio_and_transcripts_as_lhotse_does` in `tests/unit/test_tar_shards.py`.
- **Cost.** Each process reads a shard with repeated ids whole, once. Other shards cost nothing.
