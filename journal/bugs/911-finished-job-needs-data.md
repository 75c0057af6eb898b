# 911: a finished job whose data is deleted cannot rebuild an empty etcd

**Found by** reading the fix of bug 972.

**Symptom.** Every machine exits with the data set's error, so the model cannot be exported until the data is back.

**Cause.** `require_finished_job` read the commit records before the workers had rebuilt them.

**Fix.** If the store must be rebuilt and a data directory has a roster, the launcher starts workers that cannot train, and repeats the check after the recovery. An unfinished job then exits with the same error.

**Tests.** `test_finished_job_rebuilds_an_empty_store_without_its_data` and `test_unfinished_job_reports_its_missing_data_after_the_recovery`, both with real workers.

**Cost.** A machine with a data error exits only after the recovery, and logs the error before it. Not measured.
