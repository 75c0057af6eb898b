# Bug 49: an evaluation mixed versions that were hundreds of steps apart

- **Found by** the model-run `learning` check (`evaluation_mixes_versions`).
- **Symptom.** After a pause, step 1,500 of one stage was scored with step 596 of another, and that score refuted a
  divergence.
- **Cause.** Any version at or past the target count was accepted, and a stage that cannot commit during a pause passes it
  by far.
- **Fix.** A version is taken again if it trails the newest by more than 1% and by more than two commits of the stage that
  commits most often. Exact cuts were rejected, since each evaluation would then be a checkpoint request.
- **Test.** `tests/unit/test_aligned_versions.py`.
- **Cost.** An evaluation may wait for further commits. The versions of a periodic sample can still be two commits apart;
  checkpoints are exact.
