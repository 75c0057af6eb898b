# 591: a slow link, disk or store is charged to nobody (open)

- **Found by** the project's own [comparison with injected faults](../lag-cost.md#error).
- **Symptom.** A simulated link that cost 11.9 s is reported as 11.9 s "without a known cause". The total is right, but no stage or machine is named.
- **Cause.** Only a slow, contended or missing process is a fault.
- **Attempt.** Inferring the link from the existing reports. With one replica, the sender waits for its window while the receiver's inbox is empty, which names neither end's machine.
  With two replicas, the receiving stage's other inbox held 4 to 6 batches, as in the healthy run. A fix needs each link's transfer time in the reports, which changes the messages.
- **Test.** The `xfail` test `test_slow_link_is_charged_to_a_stage`.
