# Bug 109: an undecodable file name in an exception crashed `train`

- **Found by** the model-run `monitor` check (`undecodable_error_text`).
- **Symptom.** `train` ended with `UnicodeEncodeError`, or a failed job was reported as stopped.
- **Cause.** msgspec refuses lone surrogates.
- **Fix.** `text.escape_text` escapes them in log entries and in a job's failure.
- **Test.** `tests/cluster/test_client_faults.py`.
- **Cost.** None.
