# 780: the slow leader of a sole stage never hands over (open)

- **Symptom.** In a job of one stage with 8 replicas, a leader that runs a fifth of the time keeps its term. With two stages it hands over.
- **Cause.** `LagDetector` tests no stall until it has a `usual_contention`. `StorePoller._record_contention` takes that from the stage's own record in a job of one stage,
  but `poll_store` never reads that record.
- **Tried.** Adding stage 0's key to that poll makes the test pass. It is not applied: it enables lag verdicts in every job of one stage, and neither the simulator's seeds nor real workers have run with it.
- **Test.** `test_slow_leader_of_a_sole_stage_hands_over` (xfail).
