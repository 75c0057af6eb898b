# Bug 359: a reused model kept its cache of earlier weights

- **Found by** an independent, model-run check of the fix of bug 345.
- **Symptom.** After `hparams.json` was touched, `train` reported a loss of 3.28 instead of 2.64. It was never released.
- **Cause.** The layer cached its filters in evaluation mode, and no training pass renewed them.
- **Fix.** Each evaluation restores the layers' attributes and dictionaries afterwards.
- **Test.** `test_reused_model_has_its_first_statistics_and_no_cache_of_earlier_weights`.
- **Cost.** None.
- **Open,** with `xfail` rows of `test_evaluation_after_a_change_of_a_file_uses_no_list_of_earlier_weights`. Once a factory's file has
  changed, a cache outside the layers' attributes, dictionaries and lists that nothing renews stays, as in plain PyTorch. Building a new model whenever the changed files have a snapshot fixed a
  cache in a closure. It was undone, because a snapshot does not cover a directory's listing: a factory that finds its configuration with `glob`
  scored 1.261 instead of 1.107 after that directory was deleted.
