# 968: held-out clips were padded although training clips were not

**Found by** a model-run check of recipes and connectors.

**Symptom.** A model that trains on crops reported a loss of 0.480 for a true 0.0002.

**Cause.** Held-out clips were bucketed only if the training schedule was.

**Fix.** If the training clips have one shape, a held-out batch that Kinetic has padded is read again in groups of one length. For tar shards with one label a clip, the groups are within 10%.

**Test.** `test_held_out_clips_are_not_padded_if_the_training_clips_are_crops` in `tests/unit/test_factory_padding.py`.

**Cost.** Such an evaluation reads its clips twice, in smaller batches.
