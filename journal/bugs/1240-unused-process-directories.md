# 1240: a machine left with exit code 0 although its data directory had a stage's only copy

**Found by** a model-run tester of the operator's tools, with etcd and `durable_copies = 1`.

**Symptom.** A machine that had run with `--processes 2` was killed, restarted without that option, and got SIGTERM. It printed "The workers have left the job."
and exited 0. After its data directory was deleted, as the documentation allows, a stage had no saved version. A `missed/` directory would be lost the same way, with any number of copies.

**Cause.** The command evacuated only the directories of the processes that it had started.

**Fix.** It also evacuates each other numbered directory that has versions, step records or `missed/`, with a worker that only leaves.

**Test.** `test_machine_moves_the_copy_of_a_process_that_it_no_longer_starts` in `tests/cluster/test_departure_signals.py`.

**Cost.** Such a machine starts its workers a second time before it exits. Not measured.

**Remaining.** While the machine runs, those directories are not served, so a recovery counts its failure domain as missing until they have left the roster.
