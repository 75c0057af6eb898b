# Bug 100: lhotse commands

- **Found by:** The model-run `monitor` check.
- **Symptom:** A manifest ran shell commands.
- **Cause:** Only a cut's own `command` source was checked.
- **Fix:** The whole cut is searched. An audit hook also blocks commands and pickles in the loaders, which covers noise
  cuts and file names. Kaldi pipes run natively, so only the search covers those.
- **Test:** `tests/unit/test_data_factory.py`
- **Cost:** One Python call for each audit event; not timed.
