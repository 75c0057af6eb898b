# Bug 398: a long pass made the leader of a random optimizer resign

**Found by.** An independent, model-run test of the core.

**Symptom.** With a gradient-noise hook, one 25 s pass at the leader stopped the stage for 12 s. The leader then resigned, and its unsaved steps were repeated.

**Cause.** Since the fix of bug 139 such a step waits for the running forward pass, and the leader counted that wait as a hung step.

**Fix.** The optimizer reports the wait, and the timeout for a hung step starts at its end.

**Test.** `tests/cluster/test_random_optimizer.py`.

**Cost.** The stage now waits for the whole pass, or until the watchdog kills that worker, where it changed its leader after 12 s. It lags meanwhile (bug 397).
