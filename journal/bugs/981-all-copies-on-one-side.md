# 981: each side of a partition has all copies of some version (open)

- **Found by** the tests of bug 850. On 80 machines (4 x 20), nothing was saved for 35 s while a half, and later a quarter, of the addresses was cut off.
- **Waiting is the only safe answer** once it has happened. A side without a copy of a stage's saved version could continue only from an older one, or from a follower's
  weights without the optimizer's state and the ledgers. Both drop acknowledged steps. `test_halves_that_each_lack_a_saved_version_wait_and_lose_no_step` shows the wait and its end.
- **No cheap placement excludes it.** Two versions with disjoint holders can always be separated. If every two sets of three holders overlap, one machine holds a third of all stages.
- **Made rarer.** The holders were the leader and the first slots of its stage and of the next. Slots follow the order of the starts, so the quarter had all three copies.
  With three or more copies, a stage with more replicas than that now takes its lowest address and the next stage's highest, or without standbys its own highest. A range of addresses then has all copies only if it spans both.
- **Rejected.** A hash: with 48 stages, a quarter would have all copies of some stage in half of all cases. Offsets from the leader's address: each handover would change all holders.
- **Measured.** On 2 x 5 real workers whose four lowest addresses were cut off, the longest gap between saves was 5 s. A run before the change had no copy there, and a gap of 0.75 s.
- **Cost.** None expected, not measured.
- **Still open** with two copies, for stages of at most `durable_copies` replicas, and for partitions that do not follow the addresses. The sides also do not vote by who has the copies.
- **Tests.** `tests/simulation/test_partial_partitions.py`.
