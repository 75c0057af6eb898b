# 910: a machine that has missed a resume confirms a restored stop

**Found by** reading the fix of bug 812, and by the model-run tester of bug 1020. **Open.**

**Symptom.** etcd is restored from the time of a stop. If a machine that was down since that stop starts first, waiting clients exit with "the job is stopped". No step is lost.

**Cause.** One data directory with a roster confirms the stop, and neither it nor the store knows of the resume.

**Not tried.** A confirmation by a quorum of the roster. Each machine would have to record its own, and a client would wait for several machines.

**Test.** `test_machine_that_has_missed_a_resume_confirms_no_restored_stop`, which is expected to fail.
