# Bug 36: a very long error message hung a cluster's job

**Found by.** The model-run check `monitor`.

**Symptom.** With an exception of over 1.5 MiB, the worker reported an unavailable store without end.

**Cause.** etcd refused the size of the control record, and the worker retried.

**Fix.** `update_control` keeps 16,000 characters from each end of a failure, and escapes characters that cannot be
encoded.

**Tests.** `test_user_code_faults.py::test_error_above_the_request_limit_of_etcd_fails_the_job`.

**Cost and limits.** The middle of a long error is only in the worker's output and log.
