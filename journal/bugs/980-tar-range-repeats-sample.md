# 980: a tar range with too few samples repeated one

- **Found by** the model-run review of the docs, which had it as a limit.
- **Symptom.** If a microbatch held about one sample, a few samples were trained twice in an epoch. A restore to a smaller microbatch did the same.
- **Cause.** The number of microbatches is estimated without a pass over the shards, and a microbatch could not be empty, so one without samples took the next sample.
- **Fix.** A pass reads `read_training_batch`, which leaves that sample out. A batch without examples crosses the stages as an empty message, and enters the ledgers with no rows,
  as the built-in model's batches without a labelled frame already did. The checks still read the sample as a placeholder, so the records of earlier releases stay valid.
- **Rejected.** Borrowing samples from neighbouring ranges: a range cannot know of a distant deficit without a pass over the shards. Larger ranges only make the repetition rarer.
  Both would also change the examples of a stored run.
- **Test.** `test_epoch_of_small_microbatches_repeats_no_sample` in `tests/unit/test_tar_shards.py`, and `tests/cluster/test_empty_microbatches.py`, in which a buffer counts each sample.
- **Cost.** A step whose microbatches are all empty changes no weight.
