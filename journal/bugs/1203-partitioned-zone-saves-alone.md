# 1203: a partitioned zone saves alone

**Found by** a model-run tester of the core.

**Symptom.** A job of 2 x 3 with `durable_zones = 2` had two zones that reached etcd but not each other. After about 20 s it saved in one of them only, and `status` asked for workers in another zone.
The loss of that zone would then have lost saved steps. Release 0.4.0 saved nothing in such a partition of 46 s.

**Cause.** Since the fix for leaders that reach only the store, a leader on the smaller side offers its term, and the other zone's standbys claimed it. With all members in one zone, the roster took the other for lost.

**Fix.** With `durable_zones = 2`, a leader does not offer its term if all leaders that it cannot reach are in one other zone. Two other zones still get it, since they can save in both.

**Rejected, without a run.** The roster could refuse a single zone while another zone's workers write to the store. The protocol does not read their slots, and a cut-off spare would block a lone zone.

**Test.** `test_zone_that_is_cut_off_loses_its_stages_only_to_two_others`. A second tester saw no save in 70 s of a partition of 6 x 1 on real workers, and none with three zones that were all cut off from each other (3 x 3, two simulated seeds).

**Cost.** A partition of two zones stops the saves until it ends, as in 0.4.0. A cut-off leader of a zone's only stage is replaced by slower rules. In one run each on an overloaded machine,
the longest gap between saves was 12 s at 2 x 3 with the leader and one follower cut off, and 30 s at 2 x 1 with four spares, one of which took the slot. Neither was run before the fix.
