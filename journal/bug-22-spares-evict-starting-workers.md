# Bug 22: spares evicted workers that were building the model

**Found by.** The model-run checks `core`, `stress`, `operator`.

**Symptom.** With spares and a build of 20 s, the workers took each other's slots without end, and nothing trained.

**Cause.** A holder counted as absent until a commit record listed it, which happens only after the build.

**Fix.** A holder rewrites its slot record when it starts and every 2 failure timeouts until the build ends, which
restarts each spare's timeout and fails its swap. The launcher does the same while it checks the job. A spare also
probes an absent holder, since a build that holds the interpreter lock cannot renew. An outage of the store no longer
counts as absence.

**Tests.** `test_fencing.py::test_starting_machine_renews_its_slot_and_a_spare_does_not_take_it`, and `test_slots.py`.

**Rejected and wrong approaches.** Sparing every holder that answers a probe would also spare one that cannot reach its
stage.

**Cost and limits.** One store read and write every 3 s for each starting worker. A build that hangs keeps its slot for
as long as the watchdog restarts it.
