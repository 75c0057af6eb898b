# Bug 122: other betas scaled the steps after a restore

**Found by** a model-run tester.

**How it showed.** After `training.betas` changed from (0.9, 0.95) to (0.9, 0.999), the next step was 6.7 times too large.

**Cause.** The built-in AdamW and SOAP keep their moments as decayed sums, whose scale depends on the betas, which were not saved.

**Fix.** The state holds the betas, and loading rescales the moments so that their bias-corrected means stay the same.
A state of format 3 or earlier has no betas, and is taken to have the current ones.

**Test.** `tests/unit/test_changed_betas.py`.

**Cost.** One more small tensor for each optimizer in version files and checkpoints.
