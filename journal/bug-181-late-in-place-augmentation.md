# Bug 181: late in place augmentation

- **Found by:** A model-run tester of the recipes and data fixes.
- **Symptom:** Masks in place that `set_epoch` turned on in epoch 3 accumulated.
- **Cause:** Only epoch 0 was checked for purity.
- **Fix:** 16 examples are checked in up to 128 later epochs. A new job also checks those epochs' microbatches for up to 5 s,
  and then compares a short first epoch again. That only samples a larger job, so workers also compare every
  microbatch (bug 59), and stop the job in the epoch that changes a stored example. As there, a run of 0.3.0 is not compared after epoch 0.
- **Failed attempt:** After each training read, a worker returned to epoch 0 and compared those examples with their digests.
  With one example of 400 masked in place from epoch 3, that raised in epoch 3, before the batch was used, also for a mask that
  the epoch seeds. It needs a second read of each example and two calls of `set_epoch` for each microbatch. A correct job with a
  `set_epoch` of 20 ms, which takes 19 s, had reached 65% after 100 s (see bug 59), so it was not kept.
- **Test:** `tests/unit/test_data_digest.py`
- **Cost:** With `set_epoch`, a start reads 64 examples for each checked epoch, and a new job takes 5 s and one short epoch longer.
  Bug 59 has the workers' cost.
