# 910: a machine that has missed a resume confirms a restored stop

**Found by** reading the fix of bug 812, and by the model-run tester of bug 1020.

**Symptom.** etcd is restored from the time of a stop. If a machine that was down since that stop starts first, waiting clients exit with "the job is stopped". No step is lost.

**Cause.** One data directory with a roster confirmed the stop, and neither it nor the store knew of the resume.

**Fix.** A machine that finds the job stopped confirms that for its own disks, with a key of the etcd process for each. The one that finds a key for every disk of the roster confirms the stop to the clients.

**Rejected.** A quorum of the roster: a resume may have reached a single machine, which restores it when it starts.

**Tests.** `test_machine_that_has_missed_a_resume_confirms_no_restored_stop` and `test_clients_believe_the_stop_of_a_restarted_etcd_once_the_roster_does`, both with real workers. The second used to accept one machine's confirmation.

**Cost.** After a restart of etcd, a stopped job with a dead machine shows as `dead` until `kinetic stop` or `kinetic resume`. A machine that exits for such a stop writes one key for each of its disks, and the
last one reads one for each disk of the roster. Not measured.
