# 950: `kinetic recover` says "up to date" while a recovery begins

**Found by** a model-run tester of the core, after a power failure with one dead machine.

**Symptom.** `recover --accept-loss` exited 0, accepted nothing, and the job waited.

**Cause.** The client read the recovery state and then searched for a trusted process. A recovery that began in between added that trust. An etcd that
has survived is also trusted until the starting workers have compared it with the disks.

**Fix.** `recover`, `status` and `audit` read the state again after the check, as workers do. `recover` also reports success only after it has seen a recovery
end, a leader's heartbeat, or a stop or failure. Without any of them for 6 failure timeouts, it exits 1 and says to start the workers.

**Tests.** The two of bug 950 in `tests/unit/test_untrusted_store.py`.

**Cost.** One more read for each status, and one or two heartbeats for `recover` on a healthy job.
