# Bugs: a restored or emptied store

**Common cause.** Workers inferred a restore from timeouts and from what they had seen, and each fix added a case. One [recovery
procedure](recovery.md), which rebuilds the store from the disks, has replaced most of these fixes. Each entry describes the code
at the time of its fix.

## 1: an empty etcd destroyed saved versions

**Found by.** The model-run checks `core`, `operator`.

**Symptom.** etcd ran for 15 s without its data. Running workers claimed term 1, trained from initial weights, and
replaced and deleted the saved version files. When the real store returned, they overwrote its commit records.

**Cause.** Only the launcher checked the job record. An absent commit record meant a new job, a leader took any record
of its term number for its own, and disks wrote and deleted by commit id alone.

**Fix.** `FencedStore` makes every request of a worker or client conditional on the start of the job record, which holds
the run id; in etcd that is part of the same transaction. A store without the job counts as unavailable, with that
reason. Independently, a replica claims no term from a record that lacks a commit which it or its disk knows to be
acknowledged, a leader compares the record's leader too, and a disk refuses a new version that has the name of another
or that skips an acknowledged commit.

**Tests.** `test_fencing.py` (real etcd), `test_fenced_store.py`, `test_disk_fencing.py`, and the simulator's
`test_store_rollback.py`.

**Rejected and wrong approaches.** Comparing the job record's revision is no identity: two new etcd clusters give their
first job the same one. A separate key for the run id would be missing in older stores, and could not change atomically
with the settings.

**Cost and limits.** Two more comparisons in each etcd request, and one more read after a failed swap. The embedded
store reads the job record in each request. The effect on speed was not measured.

## 2: a suspended run corrupted a later run at its path

**Found by.** The model-run check `monitor`.

**Symptom.** After Ctrl-Z, `mv run run.old` and a new run in `run`, the old processes overwrote the new run's commit
records and version files when they continued.

**Cause.** The store and the disks were addressed by path, while the lock was on the old inode and the run id was
checked only at the start.

**Fix.** Store requests carry the guard of bug 1, which the embedded store checks and applies through one directory
descriptor. A worker writes its files through a descriptor of the data directory that it locked. The monitor checks that
its output directory is still the same inode before it writes its log or scores, moves `best`, or deletes a checkpoint.

**Tests.** `test_fencing.py::test_suspended_run_changes_nothing_in_a_later_run_at_its_path` compares the hash of every
file.

**Rejected and wrong approaches.** The first fix covered only the store and the workers. The case passed, but the test
showed that the old launcher still appended to the new run's `monitor.jsonl`.

**Cost and limits.** A process whose store holds another run exits 1. The monitor's check and its write are two steps,
so a suspension exactly between them can still let one write through.

## 13: `checkpoint` exported an old cut after etcd was restored

**Found by.** The model-run check `operator`.

**Symptom.** After a snapshot was restored under a running job, the next requests returned earlier checkpoints with exit
0.

**Cause.** The snapshot lowered the request number in the control record. The first stage's pins kept higher numbers, so
they seemed to serve the new requests.

**Fix.** An exporter raises the control record's number to the one that the first stage has served, and then numbers its
request anew. It first waits for one heartbeat of that stage, because the commit record is also old until its leader
rewrites it.

**Rejected and wrong approaches.** Taking the maximum of the two records once is not enough when both come from the
snapshot.

**Cost and limits.** An export starts one heartbeat or poll later.

## 14: the audit passed although acknowledged commits were gone

**Found by.** The model-run check `monitor`.

**Symptom.** With the store of a stopped run restored from a backup, `audit` exited 0.

**Cause.** It ignored every block after the commit that the store names.

**Fix.** A block's parent was acknowledged, so the audit reports a P1 violation for any parent that is not an ancestor
of the store's commit. On one machine it also uses the leaders' copies of their commit records (bug 15).

**Rejected and wrong approaches.** Comparing with the commit records that the audit read first would accuse every
running job, so it reads them again after the blocks.

**Cost and limits.** One more read of the commit records. In a cluster, the loss of only a stage's last commit leaves no
evidence in the blocks.

## 15: a restored store led to an endless wait

**Found by.** The model-run check `review`.

**Symptom.** After `etcdctl snapshot restore`, each stage waited for a version that the disks had long deleted. With a
younger snapshot it would have dropped saved steps instead.

**Cause.** Only the store knew which version was the newest acknowledged one.

**Fix.** A leader keeps each acknowledged commit record in `commit-records/STAGE` of its data directory. Launchers and
workers write it back, with a new term, if the store's is older; a running leader does so from memory. A disk that knows
a later commit does not serve an older one to a new leader. If nobody repairs the record within 10 failure timeouts, a
replica that has evidence of the loss fails the job with that cause.

**Tests.** `test_fencing.py::test_restored_store_fails_the_audit_until_a_resume_brings_it_forward`, and
`test_store_rollback.py`.

**Rejected and wrong approaches.** Adopting the newest version file needs every disk to answer, and may adopt a version
that was never acknowledged. Syncing the copy before each acknowledgement would let one slow disk delay every commit.

**Cost and limits.** One small unsynced file write for each commit. If the store is restored and the last leader's copy
is also lost, the job needs a checkpoint; if the snapshot then lacks only the last commit, nothing detects that.

## 19: a worker that missed `stop` and `resume` kept the old settings

**Found by.** The model-run checks `core`, `operator`.

**Symptom.** A machine that was paused during both commands saved steps at a staleness of 2,000 with K = 50, and the
audit passed.

**Cause.** Workers tested only the present value of the stop flag. The audit took K from the block that the same worker
had written.

**Fix.** Each resume stores a new random `resume_id` in the same write as the settings. A worker's store requests are
conditional on it, and the handshake refuses a worker with another, so an old follower cannot contribute either. The old
worker exits 1 and says why. The job record keeps each replaced K with the last terms for which it held, and the audit
applies the lower of the job's and the block's K.

and `test_audit.py::test_staleness_limit_is_that_of_the_job_in_the_term_of_each_block`, which replaces a test that
required the audit to trust the block.

**Rejected and wrong approaches.** Polling `resume_count` leaves a window in which an old leader commits, and followers
do not poll. A counter could also repeat after the store is restored.

**Cost and limits.** New fields in the job record and the handshake. The returning machine's command must be started
again. Blocks of formats 1 to 3 are still checked against their own K, because those job records kept no history.

## 156: a stage with a replaced disk waited indefinitely after a store restore

**Found by.** An independent, model-run test of the fixes of bugs 1, 2, 15 and 19.

**Symptom.** The store was restored from a snapshot, and the last leader's machine was replaced. The stage never loaded
a version, and the job did not end.

**Cause.** The new leader had no evidence of the rollback on its own disk, and retried the other disks' refusal of the
old commit without end.

**Fix.** After 10 failure timeouts of such refusals, it fails the job with the cause and the remedies. No file is
changed.

**Cost and limits.** The job needs the last leader's data directory, the newest store or a checkpoint.

## 157: the audit reported false violations of K after a store restore

**Found by.** An independent, model-run test of the fixes of bugs 1, 2, 15 and 19.

**Symptom.** A snapshot from before a resume that had raised K was restored, and the audit applied the old K to the
later terms. This was a regression from the fix of bug 19, and was never released.

**Cause.** The restored job record had neither the new K nor the terms for which it held.

**Fix.** A restored commit record names the last term that the store had lost. Blocks up to it are checked against their
own K.

**Test.** `test_terms_that_a_restored_store_had_lost_keep_their_own_staleness_limit` in `tests/unit/test_audit.py`.

**Cost and limits.** One field in the commit record.

## 166: workers never reached an etcd with authentication again after its restore

**Found by.** A model's reading of the code, and an independent, model-run test (as bug 197).

**Symptom.** After the member's data directory was restored from a backup, each request of a client that had logged in
later timed out, for the whole 60 s of the test.

**Cause.** etcd holds a request until its log has reached the index in the token. The client logged in again only on an
explicit error.

**Fix.** It also logs in after four consecutive timeouts.

**Cost and limits.** One further login for each client after a stall of etcd.

## 167: a power loss could damage a leader's copy of its commit record

**Found by.** A model's reading of the code. No power loss was simulated.

**Symptom.** If the store then has to be restored from a snapshot, the job cannot continue from its saved versions.

**Cause.** `commit-records/STAGE` was renamed into position without a sync.

**Fix.** The file and its directory are synced, still on a thread that no commit waits for.

**Cost and limits.** Two syncs for each commit at the leader. The copy can still be one commit behind.

## 186: `checkpoint` exported an old cut if followers started first after a restore of etcd

**Found by.** An independent, model-run test of this release's fixes.

**Symptom.** It exited 0 with 5,208 microbatches, although 13,748 had been saved before the request.

**Cause.** The exporter took any new revision of the first stage's commit record for its repair. A follower's claim of a
term is one too, so the request reused the number of a lost one, whose pin the repair brought back.

**Fix.** The exporter issues a new request whenever that record names another restored term.

**Cost and limits.** One further request after a repair.

## 231: after a store restore, a follower that starts long before the last leader fails the job

**Found by.** A model-run review; reproduced with real workers and etcd.

**Symptom.** The follower exits 1 after 10 F: "the store is older than the disks ... Resume with the data directory of
this stage's last leader". The manual described this only for a data directory that is missing.

**Cause.** Only the last leader has the newest commit record, and a follower cannot tell a late leader from a lost one.

**Resolution.** The behaviour is unchanged, since waiting without limit was bug 15. After `resume`, the stage continues
from its newest saved step and the audit passes, also if the leader was started once before the `resume`.
`docs/cluster.md` now gives the order and the remedy.

**Test.** `test_store_restore.py`. It passes without a code change.

**Cost.** One `resume` and a restart of the workers.

## 233: a finished job counted as complete while its store was half restored

- **Found by** reading the fix of bug 15; reproduced with real workers and etcd.
- **Symptom.** After the store was restored and only the first stage's worker was started, `status` said `complete`, and
  `checkpoint --final` selected the other stage's old version.
- **Cause.** Completion was read from the first stage's record alone. Each leader repairs only its own record.
- **Fix.** Every stage's record must have applied all batches.

## 252: after a store restore, a former leader discarded its successor's steps

- **Found by** an independent, model-run check of the fixes of bugs 15, 156 and 231.
- **Symptom.** With the last leader 8 s late, a stage continued from step 178 instead of 1,228, and deleted the newer files.
- **Cause.** The former leader wrote its own last record back, and loaded that version from its own disk. It took other disks'
  refusals for write errors, and borrowed disks that knew nothing. Its new term then outranked the lost commits.
- **Fix.** One refusal ends a leader's term, and that worker does not lead from the same commit again. A starting worker
  also asks its own and the nearby stages' disks. It continues only if none knows a later commit and fewer than `durable_copies`
  failure domains are silent.
- **Failed attempt.** At first it asked only if a worker had written the record back. A snapshot with the former leader's very
  last record needs no repair, and the test lost the steps whenever that leader chose an uninformed disk.
- **Rejected.** Asking at every election would add a timeout to each failover. A bounded wait loses the steps of machines that
  boot slowly.
- **Test.** `test_former_leader_does_not_continue_from_its_own_last_commit`, with three start orders.
- **Cost and limits.** If that many domains are really lost, a restore needs `stop` and `resume`. Bugs 291 to 293 and
  297 are gaps of this fix.

## 263: after a restore of an early snapshot, an empty disk restarted its stage

- **Found by** an independent, model-run check of the fix of bug 156.
- **Symptom.** The snapshot had no commit of the stage, whose machine was replaced. The stage committed initial weights over
  saved step 722, and the job stayed in `starting`.
- **Cause, fix and cost.** Those of bug 252.

## 284: a damaged record in `store/` gave a traceback or a wrong resume

**Found by.** An independent, model-run reading of the code, and then reproduced.

**Symptom.** A truncated record gave a traceback in `status` and `train`. With one bit of a ledger inverted, `train` exited 0
and the audit found a violation.

**Cause.** The store's files have no checksums, and a leader takes its ledgers from the commit record.

**Fix.** Every command decodes a run directory's records first. `train` also compares each commit's state with that in its
verified version file. The error names the record and the remedy; the job record cannot be rebuilt.

**Test.** `tests/cluster/test_damaged_store.py`, which follows the remedy and audits the result.

**Cost and limits.** One more read of the store for each command. The job record ends with a CRC-32 field, which detects damage that
leaves it valid JSON. A record of an earlier release gets one at its next resume.

**Second fix.** An independent attempt found that only a run directory's checksum was verified, and not if the field's name was
damaged too, and that a record of `null` gave a traceback. `decode_job` now verifies it for every store, and a record of version 4
without it must end with a known field. `tests/unit/test_job_record.py` inverts every bit. A job record that was edited by hand in
etcd is now refused.

## 291: a stage without a commit in the snapshot did not wait for late disks

- **Found by** an independent, model-run check of the fix of bug 263.
- **Symptom.** With the holders 5 s late, initial weights replaced saved step 1,630.
- **Cause.** Such a record was taken for a new job's, and the holders had no slot in the snapshot.
- **Fix.** A starting machine waits for silent disks, and also for free slots if its own disk has been used before.
- **Cost.** That of bug 293.

## 292: the quorum after a restore left out spares

- **Found by** an independent, model-run check of the fix of bug 252.
- **Symptom.** A spare had taken a slot after the snapshot. With its holders 5 s late, the stage fell from step 3,400 to 903.
- **Cause.** Only the snapshot's slot holders were counted as silent.
- **Fix.** Spares and free slots count too.
- **Cost and limits.** Spares that have left count as silent. Machines that the snapshot does not name cannot be counted.

## 293: a follower discarded the one commit that a snapshot lacked

- **Found by** an independent, model-run check of the fix of bug 252.
- **Symptom.** With the last leader 5 s late, a stage fell from step 505 to 441, and the audit passed.
- **Cause.** A version file proves only that the previous commit was acknowledged, so no disk refused.
- **Fix.** For 10 failure timeouts after a machine's start, a stage without a leader waits for every nearby disk.
- **Test.** `test_starting_machine_waits_for_any_silent_disk`. The case passes.
- **Cost.** A start without one of the nearby machines takes up to 15 s longer. Failovers and waiting spares are not delayed.

### Later machines, and a paused leader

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

### Two more ways to skip the wait

- **Found by** reading, in an independent, model-run check of the restore guard; both were then reproduced by tests.
- **Cause.** A waiting worker took a restored revision for a heartbeat, and a running spare counted its wait from its own start.
- **Fix.** A revision that falls, or an outage of the store, restarts the wait.
- **Tests.** `test_restore_between_two_reads_is_no_heartbeat_and_restarts_the_wait` and
  `test_running_spare_waits_for_silent_disks_after_an_outage_of_the_store`.
- **Cost.** While a nearby disk is silent, a spare leads no earlier than 10 failure timeouts after an outage of the store.

## 294: `status --watch` counted a removed holder for 10 s

- **Found by** an independent, model-run check of the fix of bug 273.
- **Symptom and cause.** It showed 3 copies, since it reused a probe for as long as a spare's.
- **Fix.** Holders are probed at each refresh.
- **Test.** The end of `test_finished_job_reports_a_removed_holder_before_its_leader_has_noticed`.
- **Cost.** One connection a second to each holder of a finished job.

## 297: a leader that was paused across a restore discarded its successor's steps

- **Found by** an independent, model-run check of the fix of bug 252.
- **Symptom.** With the later holders down, the stage fell from step 1,102 to 215.
- **Cause.** The disks were asked only at a worker's start, and a leader that found its own term in the snapshot simply continued.
- **Fix.** Any older record ends the term, and a worker claims a restored record only after it has asked the disks.
- **Cost.** A restore under running workers causes one election in each stage.

## 304: a follower that was paused across a restore discarded saved steps

- **Found by** an independent, model-run check of the fix of bug 297.
- **Symptom.** With the later holders 5 s late, the stage fell from step 1,250 to 250.
- **Cause.** A running worker asked the disks only about a record that had been written back.
- **Fix.** It also asks after a pause of 2 failure timeouts, or 8 without a leader. The second condition alone missed the case.
- **Cost and limits.** A failover right after such a pause, or after a pass that holds the interpreter lock as long, takes up to
  15 s more. A paused leader whose own last record is in the snapshot continues without asking; that belongs to bug 293.

### A second pause while the follower asks

- **Found by** an independent, model-run check of the fix above.
- **Symptom.** A follower that was paused again just after it logged "asking the disks" led from the snapshot's step.
- **Cause.** Only the supervision loop detected pauses, and it was waiting for the replies. The pause also used up the timeout for
  silent disks.
- **Fix.** A timer detects pauses from the worker's start, and so does every attempt to claim a term. A pause discards the
  confirmation in progress, and the next one gets a whole timeout.
- **Cost.** If a nearby disk is silent, each such pause delays a claim by up to 15 s, now also during the model's construction.

## 305: the remedy for a damaged commit record failed in a run directory of 0.3.0

**Found by.** An independent, model-run check of the fix for bug 284.

**Symptom.** After the record was moved away as advised, `train` said that the store is older than the disks.

**Cause.** The rebuild needs `workers/*/commit-records`, which 0.3.0 did not write.

**First attempt.** The error advised a backup or a checkpoint. The saved steps stayed unreachable.

**Fix.** If neither the store nor a disk has the record, `train` rebuilds it from the stage's newest version file, and warns. That
file is the last acknowledged commit or its child, so it does not matter whether it was acknowledged. Most of its copies must decode
and be equal, in place of the lost checksum. Choosing the newest file with `durable_copies` copies was rejected: one lost copy would
then discard a saved commit.

**Test.** `test_damaged_commit_record_is_rebuilt_from_the_version_files`, on the fixtures of 50aaeb8 and 41aa943, and
`test_remedy_promises_no_rebuild_from_damaged_version_files`. A finished run of 0.3.0 exported the same weights without the record of
its first or last stage.

**Cost and limits.** A file with one copy is checked only by decoding it. If the run was killed between that file and its step
records, the audit lists that commit as unverified.

## 313: former spares and free slots blocked a job after a restore

- **Found by** an independent, model-run check of the fix of bug 292, which caused it.
- **Symptom.** With every worker running, no stage got a leader, and `status` said only `dead`.
- **Cause.** They counted as silent failure domains without limit.
- **Fix.** Each counts only beside a silent slot holder. `status` names the restore.
- **Cost.** Later commits that are mostly on former spares have only the bounded wait of bug 293.

## 316: a finished job counted as restored without end

- **Found by** an independent, model-run check of the fix of bug 252, which caused it.
- **Symptom.** After its machines were replaced in turn, no stage had a leader, and copies were not repaired.
- **Cause.** Only a new commit ended the wait for a quorum.
- **Fix.** A claimed term ends it, since that leader has asked the disks.

## 322: a former spare and a dead follower block a restored stage with two copies

- **Found by** an independent, model-run check of the fix of bug 313.
- **Symptom.** With `durable_copies = 2`, a job made no progress after a restore of etcd, although its leaders were running.
- **Cause.** The silent follower and the silent spare count as two failure domains, which could hold a later commit.
- **Fix.** A leader that ran without a pause until it wrote its own term's record back counts only silent slot holders. It still
  waits 10 failure timeouts for spares.
- **Cost.** If that leader was cut off while the spare and the follower saved steps, the stage forks. That fails the job and keeps
  both branches (bug 293).
- **Still open: a restarted or paused leader.** The spare may have taken its slot after the snapshot, and saved steps together with
  that follower. Ignoring spares would turn that ordinary sequence into a fork. `kinetic stop` and `kinetic resume` continue without
  the silent workers. `test_former_spare_and_dead_follower_do_not_block_a_restored_stage_with_two_copies` is expected to fail.

## 327: a worker of 0.3.0 that missed the upgrade was never fenced

- **Found by** an independent, model-run check of the operator's tools.
- **Symptom.** A spare that was paused during the stop and resume later took a slot, and its stage stalled. No data was lost.
- **Cause.** Only new workers compare the resume id.
- **Fix.** After a resume, the stored control record has a failure that asks for the upgrade. This release reads it as no failure.
- **Cost.** One more field in the control record.

## 353: a rollback to a backup that left one newer data directory

- **Found by** reading, in an independent, model-run check of the operator's tools; reproduced with real workers, etcd and `durable_copies = 1`.
- **Symptom.** With a newer first stage, the job stayed in `starting`. With a newer later stage, it continued and `audit` passed.
- **Cause.** The newer directory brings its own stage's record forward, and no disk knows the later commits of the others.
- **Fix.** A leader fails the job if, for 10 failure timeouts, it lacks batches that the first stage has recorded as complete, and still holds its term.
- **Cost.** One comparison of ledgers in each poll of the store.

### A newer later stage

- **Cause.** The earlier stages replayed against its newer weights, as after a crash, so no ledger showed the rollback.
- **Fix.** Each commit record keeps the previous stage's history (bug 293), as its leader has read it. Once that stage commits on
  another branch, the leader fails the job, and the audit reports it. A resume accepts the mixed stages, as the message says.
- **Rejected.** A bound on the distance between saved steps misses a rollback of less than `max_unsaved_steps`, and would refuse a
  healthy job whose resume has lowered that limit.
- **Cost.** The older stage commits until the later one's next poll, a third of a failure timeout at most.

## 354: a false violation in a restored job with a stage that had not started

- **Found by** reading, in an independent, model-run check of the operator's tools; reproduced with real workers and etcd.
- **Symptom.** After `--from`, `audit` exited 1: "the store names no saved version, although gradients have returned".
- **Cause.** The batches that were complete in the checkpoint counted as gradients of this run.
- **Fix.** The check leaves out the complete batches of the state before the first stage's first commit. An independent
  attempt deleted those records, so a restored job now uses the oldest state that remains, and the audit exits 3.

## 367: the remedy for a damaged commit record relied on a stale copy

- **Found by** a model-run review of the fix of bug 305.
- **Symptom.** The error promised that `kinetic train` rebuilds the record, although every copy of it was older than the versions on disk.
- **Cause.** Any readable file in `workers/*/commit-records` counted as a copy.
- **Fix.** A copy counts only if no version file proves that a later commit was acknowledged. Otherwise the error advises a backup
  or a checkpoint.
- **Limits.** A version file proves only the previous commit, so a copy that lacks exactly one commit still counts.

## 372: a restarted worker did not wait for silent disks

- **Found by** an independent, model-run check of the fix of bug 304.
- **Symptom.** A follower that was paused across a restore of etcd and then killed led from step 1,000 instead of 2,000.
- **Cause.** The wait counted from the first start of its machine's workers.
- **Fix.** It counts from each start of the worker.
- **Cost.** While a nearby disk is silent, a crashed worker of a stage without a leader returns up to 15 s later.

## 379: another stage's repair ended the wait for silent disks

- **Found by** an independent, model-run check of the fix of bug 304.
- **Symptom.** After a restore of etcd, a stage led from step 385 instead of 1,385, although its holders were only 10 s late.
- **Cause.** Any new revision of the commit record counted as a leader's heartbeat.
- **Fix.** A revision counts only if it has a new commit, or the same locations as another one.

## 390: checkpoints from before a rollback stopped the job early

- **Found by** an independent, model-run check of the operator's tools.
- **Symptom.** After a rollback to a backup, `monitor` stopped the job before its first step, and exited 0.
- **Cause.** The steps since the best checkpoint were counted up to a checkpoint whose steps had been undone.
- **Fix.** An earlier monitor's checkpoint counts only if the job had saved that many microbatches when this monitor started. It
  can still be the best one.

## 426: the remedy for a modified parameter blocked the resume

- **Found by** an independent, model-run check of the fix of bug 399.
- **Symptom and cause.** The error advised `parametrize`, which renames the saved tensor.
- **Fix.** It advises a copy, or a buffer of the same name.
- **Test.** `test_write_that_keeps_the_initial_weights_stops_the_job` checks the remedy.

## 427: a restore lost the commit whose record the leader had not yet copied

- **Found by** a model-run check of the fix of bug 293.
- **Symptom.** A leader was killed just after a commit, and etcd was restored. Its stage continued from step 1,752 instead of 2,002.
- **Cause.** A leader writes `commit-records/` in the background, after the swap.
- **Fix.** A worker that writes its record back to an older store adds that term's later version files from its own disk.
- **Cost.** The newest such version may have one copy until the next repair. No record has its checksum, so that is computed from the file.
- **Still open.** If the snapshot is as new as the copied record, the restore looks like a crash before the swap. Adopting the file then
  would put every ordinary restart on one unverified copy. Copying the record before the swap would let a leader's slow disk delay every
  commit. Both were rejected; the test's second case is an expected failure. A leader whose own disk took no copy has nothing to add either.

## 449: the recovery of a fork failed for good without one leader's disk

- **Found by** an independent, model-run check of the fix of bug 293.
- **Symptom.** Two stages had forked, and stage 1's last leader was lost. Stage 0 took its longer branch (step 7,235), but stage 1 stayed
  at 1,744. Every resume failed with "lacks batches that the first stage has recorded as complete".
- **Cause.** Only a leader's `commit-records/` could replace the stored branch. A follower archived its longer one.
- **Fix.** After the resume, a follower rebuilds the record from its history and version files. A leader's record of that commit replaces it.
- **Test.** `test_resume_keeps_the_longer_branch_without_its_last_leader`. The case and its control each recover in 2 of 2 runs:
  with one resume, and with two on overloaded cores.
- **Cost.** The recovered version has one listed copy until the next repair, and its checksum is computed from the file.
- **Still open.** Each stage selects its branch alone. If every copy of a later stage's longer branch is lost, the first stage still takes
  its own, and the job fails as above. Rebuilding cannot help without a file. A check of the other stages' records before the switch was
  not built: they switch at the same time, so it could delay or fail an ordinary recovery. See
  `test_first_stage_takes_no_branch_that_a_later_stage_has_lost`.

## 450: the audit joined the step records of both branches of a fork

- **Found by** an independent, model-run check of the fix of bug 293.
- **Symptom.** After a successful recovery, `audit` reported 204 and 1,184 violations beside the fork.
- **Cause.** Both branches use the same commit ids, and the discarded one's blocks stayed in `records/`.
- **Fix.** A disk that archives a branch also moves that stage's blocks after the last common commit to `forks/`.
- **Tests.** `tests/cluster/test_forks.py` now allows no violation of P1 to P4 beside the fork. The case reports only its two forks (4 of 4).
- **Cost.** That disk reads its step records once. Directories that were archived before this fix keep their blocks.
- **Not checked.** By reading, a checkpoint that was taken on the discarded branch stays in the store, and the audit reports it under P5.

## 462: a recovered version with one copy replaces the saved one (open)

- **Found by** an independent, model-run check of the fix of bug 427.
- **Symptom.** A leader died with an unacknowledged file, etcd was restored, and that disk was lost after it had repaired the store.
  The stage waited for good, although a follower had the acknowledged version.
- **Cause.** The restored record does not name the file's parent.
- **Not attempted.** The fix of bug 427 stays: without it, two faults lose an acknowledged commit silently, and this takes three.
- **Test.** `test_restored_record_still_names_the_acknowledged_version`, an expected failure.

## 463: a damaged recovered version is trained on (open)

- **Found by** an independent, model-run check of the fix of bug 427.
- **Symptom.** With one bit inverted in a dead leader's unacknowledged file, the stage continued from it after a restore. The audit passed.
- **Cause.** Its checksum is computed from the file. A fix has to store the checksum beside each version file.
- **Not attempted.** The fix of bug 427 stays, as explained in [bug 462](bugs-store-restores.md).
- **Test.** `test_restored_record_does_not_adopt_a_damaged_version`, an expected failure.

## 464: a former leader's old record decides a fork (open)

- **Found by** an independent, model-run check of the fix of bug 449.
- **Symptom.** The resume took step 9,717 instead of 13,821, and the job failed with "the store is older than the disks".
- **Cause.** The launcher switches to that record before the worker compares its newer version files.
- **Not attempted.** On loaded cores, all four of these runs also needed a second resume.
- **Test.** `test_former_leader_continues_a_fork_from_its_newest_version`, an expected failure.
