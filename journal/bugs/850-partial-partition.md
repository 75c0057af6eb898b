# 850 and 851: workers that reached etcd but not their peers stopped the job

- **Found by** the model-run `stress` and `core` checks (`partial_partition_stall`, `isolated_sole_leader_not_replaced`).
- **Symptom.** A leader with two followers, a whole stage or a sole leader lost its links to all other workers. Nothing was saved
  until the partition ended, although losing etcd too cost 2 s.
- **Cause.** A leader kept its term while it wrote heartbeats. Meanwhile it replaced the holders that it could not reach by disks on
  its own side, so that no other replica could have continued.
- **Fix.** `protocol/stage/partition.py`. Before a commit or a repair drops a holder that does not answer, the leader probes the leaders of
  up to nine stages, the same for everyone, and weighs them by their replicas. A stage without heartbeats counts for neither side, so
  earlier stages still save during an outage. On the smaller side the leader holds its commits and sets `is_yielding` in its record.
  A replica or standby that has lost its link to it then claims the term. If none has after 4 F, the leader continues alone.
- **Rejected.** A resignation: the leader's own followers would claim the term first, on the same side. Probing only the neighbours:
  both sides of a split in the middle of the chain would yield. Holding every write of the record: after a swap that has timed out, a
  heartbeat with the confirmed record could undo a commit.
- **Test.** `tests/simulation/test_partial_partitions.py`; its first nine cases fail without the fix. On real workers, with other load on
  their cores, the longest gap between saves was 2 s in `partial_partition_stall` and 3 s with `--whole-stage`, once each.
- **Cost.** A commit that replaces a holder waits for one read of the store and one round of probes, and for about 0.7 F if most of the
  compared stages have failed. A smaller side that nobody can replace saves nothing for about 5 F. The commit record has one more field.
- **Still open (981).** If all copies of a saved version are on the smaller side when the partition begins, the larger side cannot continue that stage. With three
  copies, a split of many stages into halves almost always leaves such a version on each side.
