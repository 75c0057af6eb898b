# Bug 398: a long pass made the leader of a random optimizer resign

**Found by.** An independent, model-run test of the core.

**Symptom.** With a gradient-noise hook, one 25 s pass at the leader stopped the stage for 12 s. The leader then resigned, and its unsaved steps were repeated.

**Cause.** Since the fix of bug 139 such a step waits for the running forward pass, and the leader counted that wait as a hung step.

**Fix.** The optimizer reports the wait, and the timeout for a hung step starts at its end.

**Test.** `tests/cluster/test_random_optimizer.py`.

**Cost.** The stage now waits for the whole pass, or until the watchdog kills that worker, where it changed its leader after 12 s. It lags meanwhile (bug 397).

**Open,** with the `xfail` test `test_an_optimizer_that_draws_noise_steps_during_a_long_pass`: the wait itself. Two attempts were undone.
Stepping without the lock after a timeout changed the generator of the running pass, which is bug 139. Giving the step's PyTorch calls a
private generator passed that test, but a hook that sets its own seed then drew three different values instead of one.
