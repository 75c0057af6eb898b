# Bug 322: a former spare and a dead follower block a restored stage with two copies

- **Found by** an independent, model-run check of the fix of bug 313.
- **Symptom.** With `durable_copies = 2`, a job made no progress after a restore of etcd, although its leaders were running.
- **Cause.** The silent follower and the silent spare count as two failure domains, which could hold a later commit.
- **Fix.** A leader that ran without a pause until it wrote its own term's record back counts only silent slot holders. It still
  waits 10 failure timeouts for spares.
- **Test.** `test_former_spare_and_dead_follower_do_not_block_a_running_leader_after_a_restore`.
- **Cost.** If that leader was cut off while the spare and the follower saved steps, the stage forks. That fails the job and keeps
  both branches (bug 293).
- **Still open: a restarted or paused leader.** The spare may have taken its slot after the snapshot, and saved steps together with
  that follower. Ignoring spares would turn that ordinary sequence into a fork. `kinetic stop` and `kinetic resume` continue without
  the silent workers. `test_former_spare_and_dead_follower_do_not_block_a_restored_stage_with_two_copies` is expected to fail.
