# 954: a disk that returned after a restore ended every worker

**Found by** a model-run check of the protocol in this round.

**Symptom.** A job was backed up during a stop, resumed, and later restored with `--accept-loss`. When the late machine returned, all others exited with "the job was resumed after this worker started".

**Cause.** Every start replaced the store's job record by any copy with a later resume, also one from the history that the job had left.

**Fix.** A directory's copy counts only if its roster has the store's last recovery, or a later one.

**Test.** `test_later_resume_replaces_the_job_record_unless_its_disk_has_missed_a_recovery` in `tests/unit/test_missed_versions.py`.

**Limit.** An empty store names no recovery, so it still takes the copy with the latest resume.

**Not built.** Raising the record's resume time at each recovery would depend on the machines' clocks.
