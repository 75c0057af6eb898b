# 1563: a new leader's trial steps overwrite a hook's file (open)

**Found by** an independent, model-run check of the fixes of bugs 1500 and 1501. The fix of bug 345 caused it, and no release had it.

**Symptom.** A hook saved its moving average when `step % 25 == 0`, and logged the time since a global start. After its leader was killed near the end, the job exited 0 with the right weights, but the file held drawn ones, in 3 of 3 runs.

**Cause.** The other start time makes a new leader run trial steps, and the first of them is step 0.

**Attempt.** Keeping no record of hooks that write or print in the trial steps passed one run. It misses writer threads, and is not applied. There is no test yet.
