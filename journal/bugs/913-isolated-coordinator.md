# 913: a worker that reached only etcd blocked a recovery as its coordinator

**Found by** the model-run rerun of bug 1022's case, which still stalled twice after that fix.

**Symptom.** After a resume, the isolated worker began the recovery. It then waited for the disks that it could not reach, and the other workers waited for it.

**Cause.** A coordinator was replaced only once it stopped writing its status.

**Fix.** The status says if the coordinator reaches fewer than `durable_copies` failure domains. Another worker then inspects up to 16 hosts
every 2 F, and takes over once it has reached that many domains twice in a row.

**Rejected.** A coordinator that gives up by itself: the processes of the first machine to boot would replace each other without end.

**Limit.** A coordinator whose smaller side has `durable_copies` failure domains stays until the partition ends (by reading; part of bug 981).

**Test.** `test_recovery_ends_although_its_first_coordinator_reaches_only_the_store`. On real workers, the case then had a longest gap of 29 s, once.

**Cost.** Those requests, only while a recovery lacks failure domains.
