# 805: a restored live backup trains from its initial weights

**Found by** the model-run `operator` check (`live_backup_restarts_from_initial_weights`).

**Symptom.** `rsync` lists the version files, and commits replace them before it copies them. The restored job trained from step 0,
or from a checkpoint's pin, and `recover` said "up to date".

**Cause.** Only version files, the store and running workers counted as evidence of a save. With none of them, `select_versions` saw a new job.

**Fix.** Three more kinds of evidence:

- A disk reports the newest parent that its step records name (`DiskReport.logged_ids`). A leader writes a commit only once its parent is
  acknowledged. A block's own id proves nothing, since the block is written before the file. Nor does a recovery's block, whose parent may have been in flight.
- The roster of a recovery is written after its versions, so its `Restart` proves them.
- Copied directories without any version or commit record need `--accept-loss`, for a backup that lacks the records too.

Records of terms before the roster's epoch do not count, or an accepted loss would be reported again.

**Rejected.** Reading the whole log: its time grows with `record_bytes`, at every local start. A report reads the newest 1 MiB. A stage whose
blocks lie further back on all its disks is still proven by the first stage's `complete` or by its successor's `upstream_id`.

**Limit.** The records lag by one commit, so a backup may restore to the commit before its last one without a reason. That is a state which the job had during the backup.

**Tests.** `tests/simulation/test_backups.py`; the tests of step records and copies in `tests/unit/test_directory_recovery.py`.

**Cost.** Each survey decodes up to 1 MiB of blocks on each disk. No stored format changes.
