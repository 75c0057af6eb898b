# 961: stacked microbatches were padded with 0

**Found by** a model-run check of recipes and connectors.

**Symptom.** With `cluster.batch_microbatches`, a mask whose True means padding was padded with False. The weights differed from plain PyTorch's by 67% of their change.

**Cause.** `join_batches` padded every array with 0.

**Fix.** It pads with the value that the collate function uses for that array, which `data/factory/padding.py` measures by collating a short example with a long one. An extra input or tokens without a constant padding stop the job, with the remedy. The default collator had the same mistake, and now pads a `padding_mask` with True.

**Test.** `test_model_gets_the_padding_of_the_collate_function` in `tests/unit/test_factory_padding.py`.

**Cost.** One more read of two examples for each array and process. If the probed examples have one shape, it is one more microbatch for each array and stacked batch.

**Failed attempts and wrong guesses.** Collating all examples again would be exact, but it doubles the feature extraction and changes the augmentation.
