# 698: one duplicate batch makes the leader refuse a whole sum (open)

- **Found by** the simulator's check of repeated passes. Seed 2001319 makes 147 forward passes for 138 batches, where 6 repeats are allowed.
- **Cause.** A batch that was taken from a slow replica can be in two sums. The leader refuses the second one whole, so its other batches run again. In that seed it refuses one feedback sum of three batches, for one of them.
- **Attempts.** [simulator.md](../simulator.md) and [test-reliability.md](../test-reliability.md) have them. Such a batch would need a sum of its own, at the size of the weights.
- **Tests.** Both are in `tests/known_bugs/test_slow_stages.py`. The strict one looks for such a refusal in up to 50 seeds of one job; 2 of its first 12 have it. The mark of seed 2001319 is not strict, since any change of timing can hide it.
- **Scripted cases that failed.** Delaying a follower's sum took no batch from it. Delaying the other replica's sum behind a long pass repeated none of that sum's other batches.
