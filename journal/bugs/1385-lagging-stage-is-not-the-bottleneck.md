# 1385: a lagging stage is the bottleneck only once it has a backlog (open)

- **Found by** a model-run test of the fix of bug 880, on running workers.
- **Symptom.** At 4 x 1 without standbys, stage 2 was throttled so that the rate fell by a third. Its replica was marked slow and lost time named it, but the bottleneck was
  stage 0 or 1, "the busiest", in 20 of 20 reads and in 18 of 18. Under `backprop` it was stage 0 in 20 of 20. Release 0.4.0 was not tried.
- **Cause.** Without a backlog only the utilization counts. The queue had grown to 22 batches in 18 s, and a backlog starts at about 40.
- **Attempt.** Prefer a lagging stage within 15 points of the highest utilization. In the next run the throttled stage showed only 50% against 95%, and was still missed until it had a backlog, so that was undone.
  Naming every lagging stage was not tried: on a busy host many lag briefly, and it would bring back bug 1381.
- **Test.** `tests/known_bugs/test_status_gaps.py`.
