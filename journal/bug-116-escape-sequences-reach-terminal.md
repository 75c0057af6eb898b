# Bug 116: escape sequences in an error reached the terminal

- **Found by** the model-run `monitor` check (`escape_sequences_reach_terminal`).
- **Symptom.** Text from the data cleared the screen of `train` and `status`.
- **Cause.** Messages were printed unchanged.
- **Fix.** `text.escape_text` escapes control characters in failures, log entries, status reasons and the final error.
- **Test.** `tests/cluster/test_client_faults.py`.
- **Cost.** None.
