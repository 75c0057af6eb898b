# 1442: a cut-off replica claims a term during its transfer (open)

- **Found by** a model-run test of 2 x 20 at width 768 on separate machines ([results](../takeover-at-20-replicas.md#partitions-and-packet-loss)).
- **Symptom.** While a quarter or half of the machines was cut off, four of five handovers of the first stage went to a replica beyond the partition, 0.8 to 0.9 s after their start.
  That replica could not load the saved version, so the stage lost its unsaved steps and 8 to 10 s each time. No saved step was lost.
- **Cause.** The leader writes no heartbeat after it has sent its state, and the successor claims the term only once that has arrived, here after about a second.
  A replica that reaches only the store gets no `Redirect`, and takes the silence for a failure.
- **It repeats,** since an election resets the grace period of bug 854. The new leader was slow while it loaded and committed, and handed over after 5 to 10 s.
- **No fix was tried.** The record could name the successor before the transfer, at the cost of one swap. Or a replica that has seen heartbeats of a leader that it cannot reach could wait longer.
- **Test.** `tests/known_bugs/test_handover_in_partition.py`.
