# 969: `prepare` trained on an AudioFolder's test split

- **Found by** a model-run test of the clients.
- **Symptom.** With one `metadata.csv` beside `data/train/` and `data/test/`, 18 of the 20 test clips were in the training shard, with exit
  0.
- **Cause.** Splits came only from a column. `datasets` takes them from the directories' names.
- **Fix.** Without a split column, the directories of an AudioFolder give the splits if they name at least two. A clip outside them is then
  refused.
- **Test.** `tests/unit/test_audio_folder_splits.py`.
- **Cost.** Preparing such a corpus again gives other splits than before.
