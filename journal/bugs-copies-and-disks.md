# Bugs: copies, disks and identities

**Common cause.** A listed copy was taken for an existing one, or a disk's failure reached code that assumed a healthy disk.
[Leaving machines](leaving-machines.md) has the later design. Each entry describes the code at the time of its fix.

## The printed disk bound omitted the leaders' snapshots

**Found by.** A model-run review of the manual against the code.

**Symptom.** The bound was one checkpoint's size lower than the sum of the table in `docs/recipe.md`.

**Cause.** A leader writes its snapshot before its disk deletes the superseded files, and the bound did not count it.

**Fix.** `describe_disk_use` adds one state for each stage. **Test.** `tests/unit/test_disk_use.py`. **Cost.** None.

## 3: replacing a finished job's machines lost its model

**Found by.** The model-run core and operator checks.

**Symptom.** Copies fell from 3 to 0 while `status` said `complete`.

**Cause.** A leader read distant commit records only during a stalled commit, and repaired nothing unless it knew
`durable_copies` failure domains.

**Fix.** `Repairer` asks each listed disk every F. While a copy is missing, the leader scans the other stages' records
for disks, and every available domain gets a copy even if there are too few. `status` has `copy_warning` and
`copy_count`.

**Test.** `tests/simulation/test_copies.py` replaces every disk at five shapes, with a checker for the copy count;
`tests/cluster/test_copies.py` uses real workers. A 4 x 3 cluster job on spoken digits exported the same
`model.safetensors` after all three machines were replaced.

**Cost.** One request to each holder every F. `status` of a finished cluster job waits for a heartbeat.

**Notes.** A repair keeps the commit id and changes its locations, which the simulator's checker now accepts. A new
commit would need all `durable_copies` domains.

## 4: departed disks counted as live

**Found by.** The model-run core and operator checks.

**Symptom.** Copies on replaced racks, or on a stage's only machine, were never made again.

**Cause.** A disk counted if any cached commit record listed it, however old that was.

**Fix.** Only a disk's own answer counts (see bug 3). After 10 F without a heartbeat, the nearest earlier leader repairs
a leaderless stage by a swap that changes only locations.

**Cost.** Such a swap looks like one heartbeat of the leaderless stage.

## 16: lowering the replica count silently stranded saved steps

**Found by.** The model-run check `core`.

**Symptom.** `resume` accepted 3 replicas instead of 6 without a word. The operator kept the three machines that had no
copy, and the job could not continue.

**Cause.** Nothing told the operator which data directories hold the saved versions.

**Fix.** When the count falls, `resume` names each stage's saved step and the data directories, domains and addresses
that hold it, and says to start them too.

**Tests.** `tests/unit/test_lower_replica_count.py`. The case still exits 1, because it demands progress without any
copy.

**Rejected and wrong approaches.** Refusing the lower count would break the documented procedure, and no worker runs
during `resume`, so the copies cannot be moved first.

**Cost and limits.** None.

## 18: damaged copies went unnoticed

**Found by.** A model's reading of the code.

**Symptom.** A file that was deleted or damaged under a running worker still counted. An old copy of a disk could take
the identity of the only holder, which was told to start empty.

**Cause.** Nothing read a copy after it was written.

**Fix.** A disk answers the leader's check from the file's SHA-256, which it computes again when the inode, size or
change time differs, and every 400 F. A worker that finds a copy of its directory registered first has that
copy pull each listed version that it lacks. If that fails, the error says to keep the directory and stop the other worker.

**Cost.** Each version that outlasts a check is read and hashed again.

## 20: ledgers filled etcd's quota

**Found by.** The model-run review check.

**Symptom.** At 345,600,000 batches, commit records had 220 to 670 KB and etcd refused all writes.

**Cause.** A Roaring bitmap takes 14 bytes for every 65,536 ids of a range, and compaction kept 30,000 revisions of any
size.

**Fix.** A prefix of 2**20 ids or more is stored as its length. The retained history is also limited to about 256 MiB. A
full quota is a permanent error that names the remedy.

**Cost.** Format 4; older ledgers still decode. Workers exit at a full quota instead of waiting.

**Notes.** Sizes are tested at 2**31 batches, since a longer job is refused at its start. `workers/*` still has one key
for every data directory that ever joined.

## 21: a checkpoint's record exceeded etcd's request limit

**Found by.** The model-run review check.

**Symptom.** An export repeated "request is too large" as an outage.

**Cause.** The record held every stage's ledgers (bug 20), and each export added a key.

**Fix.** The ledgers are bounded, the record omits locations, and 32 keys are reused. An oversized request is a
permanent error.

**Test.** `tests/unit/test_store_limits.py`, which includes 1,024 stages.

**Cost.** The audit checks only the last 32 requested checkpoints and the final one.

## 23: each election in an outage left a version file

**Found by.** The model-run core check.

**Symptom.** The remaining disks filled while one of three machines was down.

**Cause.** Only files below the confirmed commit were deleted.

**Fix.** Before it writes a new commit, a disk deletes the files above the confirmed one that belong to earlier terms.
The case now stays at 10 files through 11 terms.

**Test.** `test_elections_during_an_outage_add_no_version_files` in `tests/simulation/test_copies.py`.

**Cost.** None measured.

**Notes.** The first attempt also deleted on a repair, which skips the check for a restored store; an existing test
caught that.

## 28: a spare turned an outage into a lasting stall

**Found by.** The model-run check `operator`.

**Symptom.** A spare of rack a took the slot of rack c. When rack c returned it became a spare, and nothing was saved
with two domains.

**Cause.** Slots were assigned without regard to failure domains.

**Fix.** If every slot is served from fewer than `durable_copies` domains, a spare of another domain takes a slot from a
domain that has several, after the usual timeout.

**Cost and limits.** A healthy worker is evicted. It notices within 40 failure timeouts, and is a surplus replica until
then.

## 37: former holders kept their version files

**Found by.** The model-run operator and stress checks.

**Symptom.** Version files exceeded the printed bound after a few elections.

**Cause.** A disk deleted files only when it received another version of the stage.

**Fix.** Every 2 F a worker reads the commit records of the stages that have stopped writing to it. If the commit does
not list it, it deletes the older files except the pins that do.

**Cost.** One store read every 2 F by each idle holder.

## 120: a worker without `identity.json` no longer offered its copies

**Found by.** An independent, model-run test of the operator's tools.

**Symptom.** The file was deleted, the worker took a new id, and the commit records still listed the old one.

**Cause.** That one file tied the version files to a worker id.

**Fix.** `versions/` has a second copy. Either restores the other, and a running worker writes them again before its
next version file.

**Cost and limits.** One `stat` for each version file.

## 155: deleting a running worker's data directory stopped all saving

**Found by.** An independent, model-run test of the fixes of bugs 1, 2, 15 and 19.

**Symptom.** The worker kept its slot and never wrote again. This was a regression from the fix of bug 2, and was never
released.

**Cause.** A worker writes through a descriptor of its directory, and nothing can be created in a deleted directory.

**Fix.** A write to a directory without links restarts the worker, with an empty directory.

**Test.** `test_worker_whose_data_directory_is_deleted_restarts_and_saves_again` in `tests/cluster/test_fencing.py`.

**Cost and limits.** One `stat` for each version file.

## 190: one full disk stopped all saving beside a spare

**Found by** an independent, model-run check of the core.

**How it showed.** In a job on three machines, one disk filled. No stage saved again, although a spare waited in a fourth failure domain.

**Cause.** Leaders write only to the disks of slot holders, and a spare counted a domain as present as long as its worker ran.

**Fix.** A leader that cannot save lists the failing disks in its commit record. A disk that every stage lists is no failure domain, so
a spare takes that worker's slot. Requiring every stage keeps one isolated leader from having healthy workers evicted.

**Test.** `test_spare_replaces_a_worker_whose_disk_no_stage_can_write_to`. In the case, saving resumes.

**Cost.** One informational field in the commit record.

## 205: a full disk corrupted the monitor's logs

- **Found by** an independent, model-run check of the client leads.
- **Symptom.** TensorBoard showed nothing after the outage, and `monitor.jsonl` had an invalid line.
- **Cause.** Records were appended after a partial one.
- **Fix.** A failed append to either file is truncated away.

## 237: a spare in a failed disk's failure domain never replaced it

- **Found by** an independent, model-run check of the fix of bug 190.
- **Symptom.** With three racks, one full disk and a healthy spare in the same rack, nothing was saved again.
- **Cause.** The spare counted its domain as present although that domain's only disk was failing.
- **Fix.** Only working disks make a domain present.
- **Cost.** A spare on the same full disk exchanges the slot with its holder until space is freed. Nothing is saved meanwhile in any case.

## 248: a damaged `identity.json` hid its intact copy

- **Found by** an independent, model-run check of the fix of bug 120.
- **Symptom.** The worker refused to start and advised an empty data directory, which could discard a stage's only copy.
- **Cause.** The copy was read only if the first file was missing.
- **Fix.** Either valid file is enough, and the worker rewrites the other. Otherwise the error says to keep the directory.
- **Test.** `test_identity_is_stable_and_belongs_to_one_run`, which now expects the error once both files are damaged.

## 268: `status` did not name a run directory's full disk

**Found by.** An independent, model-run check of disk faults.

**Symptom.** Every stage was unresponsive, and the reason was "stage 0 does not answer".

**Cause.** The store is on the same disk, so no leader could record why it had paused.

**Fix.** If heartbeats are overdue on one machine, the observer writes an unnamed 64 KiB file, and reports a lack of space or
quota.

**Cost and limits.** A user who may not write to the run directory still gets the old reason.

## 273: `status` counted the copies of machines that had just been removed

- **Found by** an independent, model-run check of the operator's tools.
- **Symptom.** With a failure timeout of 30 s, an operator removed a finished job's machines one at a time, saw no warning after
  each, and lost the model.
- **Cause.** `status` repeated the leader's count, which is refreshed once in a failure timeout.
- **Fix.** In a finished job, `status` probes the holders itself, and counts only those that answer.
- **Cost and limits.** One connection for each holder. An unfinished job, or a client that reaches no worker, still gets the
  leader's count; there a probe would raise false alarms on a busy machine.

## 285: the advice of `resume` discarded the only copy

**Found by.** An independent, model-run reading of the code, and then reproduced.

**Symptom.** With `durable_copies = 1`, a finished job's replica count was lowered and the surplus machine removed as
advised. The model could no longer be exported.

**Cause.** The advice relies on repair from a second copy.

**Fix.** With one copy, `resume` says to keep the data directories until the result is exported.

**Cost and limits.** Kinetic does not move a finished job's only copy to another disk.

## 289: `status` had no copy warning for a stage without a leader

**Found by.** An independent, model-run reading of the code, and then reproduced.

**Symptom.** A running cluster lost a stage's only machine, and `copy_warning` stayed null.

**Cause.** Unverified copies were reported only for a finished job.

**Fix.** A cluster's status also reports them while a stage's heartbeat is overdue.

**Cost and limits.** None.

## 290: a stage with nothing to save kept a spare from replacing a failed disk

**Found by.** An independent, model-run reading of the code, and then reproduced in the simulator only.

**Symptom.** A disk filled after one stage had saved its last step. That stage never listed the disk as failed.

**Cause.** A spare acts only once every stage lists the disk (bug 190), and a stage learns of the failure only by writing.

**Fix.** An idle leader commits once when another stage lists a new failed disk. Ignoring idle stages instead would let one
isolated leader evict healthy workers. It repeats the commit every 20 commit periods while the disk is listed. The first fix
did not, and in the simulator a stage never listed a nearly full disk that had accepted its one commit.

**Cost and limits.** One more commit of each idle stage every 20 commit periods, while any commit record lists a failed disk.

## 295: a finished job could not be exported once part of its data was gone

- **Found by** an independent, model-run check of the fix of bug 251.
- **Symptom.** With one of three shards deleted, `resume` and `worker` refused.
- **Cause.** Changed data and a failing data factory raise `ConfigError`, which must still refuse changed settings.
- **Fix.** Those errors are now also a `DataError`.

## 333: `status` gave no copy warning between a resume and the first leader

- **Found by** an independent, model-run check of the operator's tools.
- **Symptom.** An operator who followed the advice of `resume` during a slow start removed all three copies of a stage.
- **Cause.** Only an overdue heartbeat of a leader since the resume marked the copies as unverified.
- **Fix.** They are also unverified while a stage's saved version predates its running leader, or it has none, until a leader counts them.
- **Cost.** The warning also shows during each cluster's resume and failover.

## 338: advance pins filled the disks, and the job never saved again

**Found by.** An independent, model-run check of the fix for bug 33, which caused it.

**Symptom.** On disks of 250 MiB, one pause of the last stage for 45 s filled three of four. Nothing was saved afterwards, also after a resume.

**Cause.** Advance cuts ignored the free space. Only a commit released a pin, and a commit needs space.

**Fix.** A worker reports its disk as low once it is inside the reserve that spilling already leaves to commits, and for 60 s after a write
fails with ENOSPC or EDQUOT. The commit records pass that on to every stage. The first stage then places no advance cut, and each leader
removes its unrequested pins with a swap of its record, without a commit. A commit that is waiting sends the shorter list of pins, and a
disk also prunes the files of an idle stage whose newest commit it holds.

A release at only the stage that cannot save was rejected: other stages' pins share its disks, and the first stage would go on serving
requests with cuts that this stage had dropped.

**Requested pins.** A stage keeps two, however many requests arrive, as in 0.3.0. They are not released, so a disk without space for five
versions of each stage that it holds can still fill.

**Cost.** While any worker's disk is low, a request waits for a lagging stage's whole backlog. The commit record and the load report each
have a new field.

## 355: stray files prevented a resume

- **Found by** reading, in an independent, model-run check of the operator's tools; reproduced with `kinetic train`.
- **Symptom.** With `.DS_Store` or `._NAME` files in a run directory, `train` exited 1 with "Not a directory".
- **Cause.** Every entry of `workers/` counted as a data directory. Every `*.safetensors` and `*.log` name in one was parsed as numbers.
- **Fix.** Files and hidden entries in `workers/` are ignored, as are version files and segments whose names are not numbers.

## 408: a leader's slow disk stopped the chain at each commit

- **Found by** an independent, model-run check of the core.
- **Symptom.** With a version over 4 MiB and 1.5 s a write, no stage made a step for 4 to 14 s, and the leader resigned.
- **Cause.** The step thread waited for the snapshot's file unless the disk had failed or hung.
- **Fix.** It waits for one failure timeout, and one more for each 64 MiB. Then snapshots stay in memory for 50 times as long.
- **Failed attempt.** Bypassing the disk only after one complete slow snapshot left a gap of 11.9 s and an election.
- **Cost.** A leader whose page cache takes under 45 MB/s holds one snapshot in memory, as with a full disk.

## 417: one failed spill lowered the buffer's limit until it had drained

- **Found by** an independent, model-run check of the core.
- **Symptom.** After 0.3 s of disk errors, a stage stayed paused at 20 of 256 MiB.
- **Cause and fix.** Nothing tried the disk again. A write of the refused size is now repeated every 4 failure timeouts.
- **Cost.** One warning in the worker's log for each failed retry.

## 455: a full disk could not delete its obsolete versions

- **Found by** an independent, model-run check of the fix of bug 293, by reading.
- **Symptom and cause.** In a new term, the write of the history file failed before any version was deleted. Only a unit test has shown it.
- **Fix.** After `ENOSPC` or `EDQUOT`, the disk deletes them and then writes the history. The check for a fork still comes first.
