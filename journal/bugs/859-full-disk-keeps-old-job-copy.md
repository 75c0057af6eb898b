# 859: disks that were full at a resume keep the old settings

**Found by** the model-run `operator` check (`full_disk_keeps_old_job_copy`).

**Symptom.** After a later loss of etcd, the store got the job record from before the resume, and the workers waited without end.

**Cause.** A worker tried once to write `job.json`, and restored the store only from that file.

**Fix.** A thread repeats the write until it succeeds. For a disk that is still full when etcd is lost, the machine also keeps the record in memory, and its restarted workers restore that.

**Tests.** `test_job_copy_is_written_once_a_full_disk_has_space`, `test_running_job_restores_a_job_record_that_no_disk_has`. **Cost.** One copy of the record for each worker.
