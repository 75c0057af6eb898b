# 1580: a leader queues too many sums after repeated link resets (open)

**Found by** simulator seed 7203874 at 90d1e309. That seed passes at 90424676, which may only be a reshuffle. It was not tried on workers.

**Symptom.** After two resets of its links within a second, a leader held 17 sums of 200 MB, against the checker's bound of 16. Nothing was lost.

**Probable cause,** from the trace: each new link has a full window, and its follower sends its sums again while the leader still holds those of the previous links.

**No fix was tried.**

**Test.** `test_leader_queues_a_bounded_number_of_sums_after_repeated_link_resets`, an `xfail` of that seed.
