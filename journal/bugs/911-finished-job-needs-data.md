# 911: a finished job whose data is deleted cannot rebuild an empty etcd

**Found by** reading the fix of bug 972. **Open.**

**Symptom.** Every machine exits with the data set's error, so the model cannot be exported until the data is back.

**Cause.** `require_finished_job` reads the commit records before the workers have rebuilt them.

**Not tried.** Starting workers that cannot train while the store is untrusted. They would have to repeat the check after the recovery, or an unfinished job would lose its error.

**Test.** `test_finished_job_rebuilds_an_empty_store_without_its_data`, which is expected to fail.
