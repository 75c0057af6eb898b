# 963: one score for each clip was refused

**Found by** a model-run check of recipes and connectors.

**Symptom.** The built-in head refused a model whose last stage returns (clips,).

**Cause.** Only an output of rank 2 made the examples clips, so the head took time for a feature axis.

**Fix.** Rank 1 does too, if the clips' lengths vary. A loss that pools frames itself is covered by [940](940-unfit-head-stops-job.md).

**Test.** `test_head_fits_one_score_for_each_clip` in `tests/unit/test_factory_padding.py`.

**Cost.** None.
