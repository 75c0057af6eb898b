# 1080: one bad example restarted its worker without an end

- **Found by** a model-run test of the fixes.
- **Symptom.** A decoder's timeout on one clip, or `EIO` for one file, paused the job for ever. The fix of bug 853 caused it.
- **Cause.** Both counted as an outage of the data's server.
- **Fix.** Both are unknown errors, which fail the job once they repeat.
- **Test.** `test_cause_of_a_failed_read_decides_its_kind` in `tests/unit/test_worker_failures.py`.
- **Cost.** An outage of a network file system that reports `EIO` on two machines fails the job, as in 0.4.0.
