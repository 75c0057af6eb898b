# 1084: a cluster that waits for its data server shows as `dead` (open)

- **Found by** a model-run test of the fix of bug 853.
- **Symptom.** `status` says that no stage sends heartbeats, although the job continues by itself afterwards.
- **Cause.** `Observer._classify_run` ignores fresh reports of an outage. No fix has been tried.
- **Test.** None yet.
