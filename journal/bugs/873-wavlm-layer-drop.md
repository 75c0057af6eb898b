# 873: WavLM was refused with LayerDrop

**Found by** the model-run `connectors` check.

**Symptom.** Its default configuration was refused.

**Cause.** A dropped block could return only its first argument, and those of WavLM also pass on a position bias.

**Fix.** A dropped block returns the previous block's other results. The first block, which computes them, is never dropped, as in WavLM's own loop.

**Test.** `test_wavlm_keeps_its_first_block_and_its_position_bias`, `test_default_configuration_trains` in `tests/unit/test_huggingface_recipes.py`.

**Cost.** None.
