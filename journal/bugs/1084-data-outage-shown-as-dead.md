# 1084: a cluster that waits for its data server showed as `dead`

- **Found by** a model-run test of the fix of bug 853.
- **Symptom.** `status` said that no stage sends heartbeats, although the job continued by itself afterwards.
- **Cause.** Workers that cannot build their stage write no heartbeat, and `Observer._classify_run` ignored their error reports.
- **Fix.** The job is `stalled` while the last report is younger than 12 failure timeouts, or a worker of its machine answers a probe. The age alone fails if one attempt takes minutes, and the probe alone behind a firewall.
- **Test.** `test_cluster_that_waits_for_its_data_is_stalled_until_its_workers_are_gone`.
- **Cost.** A job whose workers all die just after an error is `dead` up to 12 failure timeouts later.
