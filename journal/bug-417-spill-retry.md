# Bug 417: one failed spill lowered the buffer's limit until it had drained

- **Found by** an independent, model-run check of the core.
- **Symptom.** After 0.3 s of disk errors, a stage stayed paused at 20 of 256 MiB.
- **Cause and fix.** Nothing tried the disk again. A write of the refused size is now repeated every 4 failure timeouts.
- **Test.** `test_spilling_continues_once_the_disk_has_recovered`.
- **Cost.** One warning in the worker's log for each failed retry.
