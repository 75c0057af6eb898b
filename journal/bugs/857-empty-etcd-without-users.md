# 857: an empty etcd without users ends all workers

**Found by** the model-run `review` check (`empty_etcd_without_users_ends_workers`).

**Symptom.** With `store_username`, every machine exited with "authentication is not enabled" when etcd was replaced.

**Cause.** Every rejection of credentials was a `ConfigError`, also for a process whose credentials the store had accepted.

**Fix.** A `FencedStore` exists only after the job record was read, so it treats a rejected read as an outage. That covers each step of provisioning: authentication that is
off, a missing user and a missing role, for workers and clients. A rejected write is still an error if a read succeeds. Wrong credentials at a command's start still fail at once.

**Rejected.** Continuing without a login while authentication is off: the job would silently use a store that anyone can write.

**Tests.** `test_rejection_of_accepted_credentials_is_an_outage`, `test_running_job_outlasts_an_empty_etcd_that_gets_its_users_later`.

**Cost.** After a change of the password, running workers wait and log the reason instead of exiting.
