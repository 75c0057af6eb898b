# Bug 130: a deposed leader held its batches

Found by the model-run check of the core.

**Symptom.** A machine lost etcd but not its peers. Its leader was replaced, yet no batch completed until the fault
ended.

**Cause.** Only the store fences a leader, and senders left their batches with its replicas.

**Fix.** A sender that knows a later term's routing table closes its links to unlisted replicas of an earlier term. A
new term's table also goes to idle senders at once.

**Test.** `tests/simulation/test_leader_partitions.py`. Its first form wrongly required one surviving replica to keep
pace with three. In the case, complete batches now rise from 5,141 to 43,790 in 50 s. Its checkpoint still missed its 15
s timeout, with the surviving replica 2,000 steps behind.

**Cost.** Senders redial such a replica each heartbeat while they still list it. A deposed leader of the first stage
still issues batches until its limits bind.
