# 802: SIGTERM while a job stops reported a clean departure

**Found by** the model-run `operator` check.

**Symptom.** The holders of a stage got SIGTERM just after `kinetic stop`, moved nothing, printed "The workers have left the job."
and exited 0. Deleting their directories lost the result.

**Cause.** There were three, and each took the absence of a complaint for a proof.

- The evacuation treated a stopped or failed job as having nothing to move.
- `ExitCode.STOPPED` meant both "the job is stopped" and "the disk is evacuated". A worker that had already seen the stop never tried.
- An evacuation that timed out in a settled state skipped the check for last copies.

**Fix.** A worker returns the new code `EVACUATED` only after an evacuation has found each of its versions on a disk that stays, whatever the job's
state. The supervisor and the command replace a worker that ended in any other way by one that only evacuates, and exit 0 only with that code from
all. A disk that proves a commit which the store lacks, or that has `missed/`, is never evacuated.

A machine with a last copy used to exit 0 with a warning. It now exits 1, since a script deletes a directory by the exit code.

**Test.** `test_machine_with_the_only_copy_fails_after_sigterm_while_its_job_stops` in `tests/cluster/test_departure_signals.py`, at three
points of the stop. The test of SIGTERM to all machines in `test_departure.py` now requires exit code 1 from the holders, for that reason only.

**Cost.** SIGTERM to every machine of a job now gives exit code 1 on those that hold a version. In a stopped job, the other workers are
exiting too, so a holder usually exits 1 instead of moving its copies.

**Wrong guess.** The first test restarted the holder beside a second machine, which then led and saved a newer version. Exit code 0 was right there.
