# Bug 408: a leader's slow disk stopped the chain at each commit

- **Found by** an independent, model-run check of the core.
- **Symptom.** With a version over 4 MiB and 1.5 s a write, no stage made a step for 4 to 14 s, and the leader resigned.
- **Cause.** The step thread waited for the snapshot's file unless the disk had failed or hung.
- **Fix.** It waits for one failure timeout, and one more for each 64 MiB. Then snapshots stay in memory for 50 times as long.
- **Failed attempt.** Bypassing the disk only after one complete slow snapshot left a gap of 11.9 s and an election.
- **Test.** `test_snapshot_bypasses_a_disk_that_has_delayed_a_step`.
- **Cost.** A leader whose page cache takes under 45 MB/s holds one snapshot in memory, as with a full disk.
