# 398: a step with user code waits for its leader's running pass (open)

[bugs-membership-and-exits.md](../bugs-membership-and-exits.md) has the find and two failed attempts. Both threads use the global generators, so each holds a lock while it has seeded them.

**Third attempt.** The step would take the lock only at its first draw. A prototype watched its thread with a dispatch mode and `sys.setprofile`. It saw `torch.randn`, `torch.manual_seed` and
`random.random()`, but not `np.random.rand`, `np.random.normal`, or `random.random` called from an iterator. Each missed draw would change the running pass's numbers, and a wrong gradient is worse than the wait.

**Test.** `test_an_optimizer_that_draws_noise_steps_during_a_long_pass`, expected to fail.
