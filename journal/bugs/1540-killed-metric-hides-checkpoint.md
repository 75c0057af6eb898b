# 1540: a killed evaluation hides the healthy checkpoint (open)

**Found by** an independent, model-run check of the fix of [bug 1300](1300-train-waits-after-failure.md), which caused it. No release had it.

**Symptom and cause.** After a job has failed, a healthy metric whose `compute()` takes over 400 failure timeouts finishes no batch, so it is killed. `train` then says that there is no healthy checkpoint. There is no test yet.
