# Bug 293: a follower discarded the one commit that a snapshot lacked

- **Found by** an independent, model-run check of the fix of bug 252.
- **Symptom.** With the last leader 5 s late, a stage fell from step 505 to 441, and the audit passed.
- **Cause.** A version file proves only that the previous commit was acknowledged, so no disk refused.
- **Fix.** For 10 failure timeouts after a machine's start, a stage without a leader waits for every nearby disk.
- **Test.** `test_starting_machine_waits_for_any_silent_disk`. The case passes.
- **Cost.** A start without one of the nearby machines takes up to 15 s longer. Failovers and waiting spares are not delayed.

## Later machines, and a paused leader

- **Symptom.** A stage continued from the snapshot if its informed machines were over 15 s late, or if its leader was paused from
  before the snapshot. The branch with the lower commit id was then deleted without a message.
- **Cause.** Records and files were ordered by commit id alone, and both branches reuse the same terms.
- **Fix.** A commit record lists its last 64 terms, each with its last commit and a digest. Leaders and disks keep that history. If
  neither of two histories is a prefix of the other, nothing is overwritten or deleted, and the job fails with the cause. After a
  resume, the branch with more saved steps continues, and the other is kept in `forks/`. The check uses no timeout.
- **Tests.** `tests/cluster/test_forks.py` and `tests/unit/test_commit_history.py`. `tests/simulation/test_commit_histories.py` checks
  that no other fault gives a fork.
- **Failed attempt.** A digest of the leader's id and the term's first version missed bug 353: a rolled-back leader repeated that
  version bit for bit. The digest now includes the time, as a nonce.
- **Cost.** Up to 128 entries of about 10 bytes in a commit record, and one synced file on each disk in each term.
- **Still open: the fork itself.** To the running workers, such a restore looks exactly like a failure of the late machines, after
  which the job must continue from one copy. So an unlimited wait would break that promise. Suspending a paused leader was rejected
  too: a pass that holds the interpreter lock looks like a pause, so a stage with such passes and one silent disk would never save.
  Two branches cannot be merged, so the shorter one's steps leave the model. See
  `test_machine_waits_without_limit_for_disks_that_may_hold_later_commits` and `tests/known_bugs/test_paused_leader_restore.py`.
- **Also open.** A machine that returns after 64 further terms with commits is not compared (`test_fork_is_detected_after_any_number_of_terms`).

## Two more ways to skip the wait

- **Found by** reading, in an independent, model-run check of the restore guard; both were then reproduced by tests.
- **Cause.** A waiting worker took a restored revision for a heartbeat, and a running spare counted its wait from its own start.
- **Fix.** A revision that falls, or an outage of the store, restarts the wait.
- **Tests.** `test_restore_between_two_reads_is_no_heartbeat_and_restarts_the_wait` and
  `test_running_spare_waits_for_silent_disks_after_an_outage_of_the_store`.
- **Cost.** While a nearby disk is silent, a spare leads no earlier than 10 failure timeouts after an outage of the store.
