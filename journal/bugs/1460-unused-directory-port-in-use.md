# 1460: a leaving machine needed the ports of processes that it no longer starts

**Found by** a model-run tester of the fix of bug 1240, on five machines with etcd.

**Symptom.** A machine with `--port P` had restarted with one process instead of two, and another program listened on P + 1. After SIGTERM it printed "Cannot listen" and exited 1,
without moving the second directory's copies. Nothing was lost, since it told the operator to keep the directory.

**Cause.** Since bug 1240, a worker starts for each unused directory, and it required the port of its index, which the command line no longer reserves.

**Fix.** A worker that only leaves takes a free port if its own is in use, as every worker does without `--port`. If a firewall blocks that port, the evacuation should time out and exit 1; that was not tried.

**Test.** `test_machine_moves_the_copy_of_an_unused_directory_whose_port_is_in_use` in `tests/cluster/test_departure_signals.py`.

**Cost.** None expected, not measured.
