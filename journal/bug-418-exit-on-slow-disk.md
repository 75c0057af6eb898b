# Bug 418: SIGTERM on a slow disk discarded the unsaved steps

- **Found by** an independent, model-run test of the core.
- **Symptom.** With 0.8 s for each `fsync`, leaders exited with 64 to 376 unsaved steps, although their commits succeeded.
- **Cause.** The timeout for the last commit, about 3 s, followed only from the stage's size.
- **Fix.** It does not run while a commit is in flight, unless its disks or the store keep failing. That also covers a disk whose worker holds the interpreter lock (bug 340).
- **Test.** `tests/cluster/test_slow_disk_exit.py`.
- **Cost.** An exit waits for slow commits for up to 40 failure timeouts, and so also until a hung disk or a silent store has timed out.
