# 780: the slow leader of a sole stage never hands over

- **Symptom.** In a job of one stage with 8 replicas, a leader that runs a fifth of the time kept its term. With two stages it handed over.
- **Cause.** `LagDetector` tests no stall until it has a `usual_contention`. `StorePoller._record_contention` takes that from the stage's own record in a job of one stage,
  but `poll_store` never read that record.
- **Fix.** The poll of a sole stage includes its own key. So such a job now has lag verdicts for stalls, against the lower median of its replicas' contention.
- **Tests.** `test_slow_leader_of_a_sole_stage_hands_over`, in `simulation/test_slow_leaders.py` and, on three workers, in `cluster/test_handovers.py`.
