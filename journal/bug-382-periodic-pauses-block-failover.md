# Bug 382: a follower that is paused periodically does not replace a dead leader

- **Found by** an independent, model-run check of the fixes of bugs 304 and 379.
- **Symptom.** With a pause of 3.5 s every 14 s, the stage saved nothing for 98 s.
- **Cause.** The store may be restored during any pause, so each one restarts the 15 s wait for the dead leader's disk.
- **Fix.** After two whole waits that pauses have outdated, the follower asks the disks once more and does not wait for silent ones.
- **Test.** `test_follower_that_is_paused_periodically_replaces_a_dead_leader`.
- **Cost.** Such a failover still takes 20 failure timeouts. If a third pause hides another leader's commits and a restore, the
  stage forks, which now fails the job and keeps both branches (bug 293).
- **Second fix.** A review restored the test's bound of four pauses, and it failed in one of four runs: a pause right after the
  confirmation started all waits again. Their count is now kept for one more failure timeout. Six runs on three cores passed.
