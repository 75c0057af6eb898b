# 1008: `prepare` trained on test clips whose split is in the file's name

- **Found by** a model-run test of the fixes.
- **Symptom.** `test_0.wav` beside `train_0.wav` was trained on, with exit 0.
- **Cause.** The fix of bug 969 read only directories.
- **Fix.** File names give the splits if every one has a split, and they name at least two.
- **Test.** `test_file_names_give_the_splits_if_all_have_one` in `tests/unit/test_audio_folder_splits.py`.
- **Cost.** Preparing such a corpus again gives other splits than before.
