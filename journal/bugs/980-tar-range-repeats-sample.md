# 980: a tar range with too few samples repeats one (open)

- **Found by** the model-run review of the docs, which had it as a limit.
- **Symptom.** If a microbatch holds about one sample, a few samples are trained twice in an epoch. A restore to a smaller microbatch can do the same.
- **Cause.** The number of microbatches is estimated without a pass over the shards, and a microbatch cannot be empty, so one without samples takes the next sample.
- **Not yet tried.** A microbatch of weight 0, which every loss, head and buffer would have to ignore. Larger windows would only make the repetition rarer.
- **Test.** `test_epoch_of_small_microbatches_repeats_no_sample` in `tests/unit/test_tar_shards.py`, marked `xfail`.
