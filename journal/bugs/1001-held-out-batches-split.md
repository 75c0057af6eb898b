# 1001: held-out batches were split although Kinetic had padded nothing

- **Found by** a model-run test of the fixes.
- **Symptom.** With examples of one shape and their own lengths, a loss that compares rows was scored on single rows: 0.83 for a true 0.05.
  The fix of bug 968 caused it.
- **Cause.** The examples' lengths were taken for Kinetic's padding.
- **Fix.** The batch stays whole if its shortest examples have its shape.
- **Test.** `test_held_out_batches_stay_whole_if_kinetic_pads_nothing` in `tests/unit/test_factory_padding.py`.
- **Cost.** One more read of the shortest examples. With real crops and whole held-out clips, such a loss still gets small groups.
