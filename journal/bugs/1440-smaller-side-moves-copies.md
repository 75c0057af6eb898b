# 1440: the smaller side of a partition took all copies of a version

- **Found by** a model-run test of 6 x 19 on separate machines ([results](../takeover-at-20-replicas.md#partitions-and-packet-loss)).
- **Symptom.** With a quarter, and later half, of the machines cut off for 24 s, a stage saved nothing for 23 and 27 s. Each stage had had a copy on both sides.
  Within 3 s, leaders on the smaller side had committed a version on three disks of their own side, and only then offered their terms.
- **Cause.** The fix of bug 850 asks for the verdict on the sides only if a holder has failed. A holder that a record no longer lists is no candidate, so it is never asked, and its
  earlier failure is forgotten. Leaders list only the replicas that they reach, and a new leader has no failures. The placement of bug 981 depends on that one distant holder.
- **Fix.** `Committer._can_replace_holders` also needs the verdict for a holder that is no candidate, and remembers such holders until the commit is proposed.
- **First attempt.** Without that memory, 1 of 18 simulated partitions still stalled: a new leader listed the holder again while the commit waited. Before it, 3 of 8 had stalled.
- **Rejected, without a run.** A verdict before every change of holders. Their order follows the load, so a paused leader of another stage would delay ordinary commits.
- **Test.** `test_smaller_side_keeps_the_holders_that_its_records_no_longer_list` in `tests/simulation/test_partial_partitions.py`. Its three cases fail without the fix.
- **Measured.** With the first attempt, 6 x 12 on separate machines had gaps of 3.2 and 4.7 s without a quarter, and of 6.9 s in halves. 6 x 19 was not repeated.
  With the whole fix, 3 x 4 real workers on an overloaded machine had gaps of 6.3, 6.3 and 2.5 s without their four lowest addresses.
- **Cost.** A commit that drops an unlisted holder waits for one read of the store and one round of probes. Not measured.
