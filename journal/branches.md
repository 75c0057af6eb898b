# Branch ids: which versions a disk may delete

## Problem

A disk deleted a version once the store named a higher commit id. After a rollback that the job has not noticed (bugs 501 and 720), the
job continues from an earlier version, and its ids soon exceed the lost ones. A higher id then names no descendant, and a
returning disk deleted the only copies of saved steps without a word. [recovery.md](recovery.md) had left a branch id untried.

## Design

Each version's state has a `Lineage`: its id, its parent's, and the newest 32 branches of its history. A branch is a pseudorandom number and the commit
that it started from. Two versions share their history up to an id exactly if both name the same branch for it (`protocol/lineage.py`).

| Part | Rule |
|---|---|
| A new branch | After an election, a lost replica, or a commit without a holder of its parent. Unless that holder has failed or was late, a change of holders starts at most one in a failure timeout. A handover keeps the branch. |
| Proof of a loss | A file whose *parent* is outside the job's history. A leader writes a version only after its parent's acknowledgement. Or a file outside that history whose own acknowledgement the disk has recorded. |
| An acknowledgement | After the swap of a commit with step records, the leader sends one message without a reply to each holder, which renames an empty file in `acknowledged/`. The periodic check repeats it from the store. |
| Earlier branches | The periodic check splices the record's 32 onto a branch log of 4,096, in the disk's `roster` file and in the store, and each refills the other. A disk whose newest file precedes the log keeps and reports its files, except the job's pins. |
| A write | It carries the lineage of the commit that justifies its deletions. A disk with such a proof refuses it. |
| The periodic check, the start and the exit of a worker | They read the store, and move the whole other branch to `missed/`. `status` warns. |
| A recovery that finds both | It leaves out a branch that has higher ids but no more steps than the store's ([bug 900](bugs/900-recovery-selects-shorter-branch.md)). |
| The other branch has higher ids and more steps, and the job has had [no recovery since the fork](bugs/953-late-disk-of-same-epoch.md) | The disk starts a recovery instead, as before. The disks of the shorter branch then keep and report theirs. |

Two histories stay on one branch only if one leader continues in both, so it was restored with its memory. It then misses the late
machine, as a replica or as a holder, and starts a branch. Until then it repeats the lost ids, so each version has a nonce, and each branch names its parent's.
A lost commit is still mistaken for an ancestor if that leader [repeats its id](#commits-that-a-restored-leader-repeats-720), and makes another commit before the branch starts, unless the holder table shows the loss.

## Options

| Option | Result |
|---|---|
| One id for the version, without a history | It cannot tell an old ancestor from another branch. Not built. |
| A branch for each term | Handovers can use 10 terms a second, so 32 branches would cover 3 s. Not built. |
| For each disk, the last commit that it was sent | It has no window, but repairs and evacuations copy files without the leader, which would give false warnings. Not built. |
| The chain of step records | It is complete, but a deletion would need the logs of other disks. Not built. |
| A write moves the other branch to `missed/` | A deposed leader of the lost history could then remove the job's own version from its holders. Not built. |
| A recovery whenever the disk has higher ids | Built first, since it was the old rule. In the first simulated seed, a leader that had never lost its term was at step 1,614, and the recovery offered step 207 of a later term. Hence "and more steps". |
| Keep every file that may have been in flight | It needs no message, but either warns after ordinary failovers or tells nobody, and takes a version's space on each disk. Not built. |
| Announce every commit | Built first. A term's first commit has no step, and 19 of 90 simulated seeds reported its loss as lost steps. |
| Take a file's *name* as the proof of its parent's acknowledgement | Built first, and a test caught it: a damaged file then proved a loss. |
| Keep and report every file older than 32 branches, without a log | An old pin is that old in any job with churn, so its release would warn. Not built. |
| All branches in the commit record | With 20 a stage and hour, a week's take 54 KB in every heartbeat, for the commit and each pin. Not built. |
| No lineage in the pins of a commit record | Not built: a pin equals its commit everywhere, and the checkers rely on that. |
| No lineage in step record blocks | Built. The audit compared whole states, so most groups of seeds failed until it left this field out. |

## What no protocol can do

These remain bugs, each with a test in `tests/known_bugs/test_recovery_limits.py`.

### Continuing from the lost steps (501, 720)

In each pair, every file, record, message and clock outside the machines S is the same until S returns, and nothing bounds that time. So a job that continues in A loses steps in B,
and one that waits in B waits for an operator in A. `tests/simulation/test_forks.py` runs both pairs, compares the store's records and the other disks byte for byte, and requires A to continue.

| | A: an ordinary fault | B: a rollback |
|---|---|---|
| 720: 4 machines, 2 copies | At t, the leader and one follower pause for 3.5 s, and the two machines S are destroyed. | The same two pause. S elects a leader and saves steps for 3 s, and then stops. The store returns to t with its memory. |
| 501: 5 machines, 3 copies | At t the power fails, and the one holder S is destroyed. The others start 2 s later. | At t the two other machines stop. The holders save steps for 2 s, and stop. The store and two holders return to t, and all but S start. |

| Attempt | A | B |
|---|---|---|
| Today's rules | From step 110 to 3,055 in 60 simulated seconds, and from 107 to 5,050 | Loses steps in both |
| A gap is any silence of one failure timeout (first pair) | Waits for the operator at step 110 | Waits, and loses nothing |
| Any number of restarted disks may be snapshots (second pair) | Waits for the operator at step 107 | Waits, and loses nothing |
| Every commit needs a majority of the job's disks, or the previous holders' consent to new ones | The loss of those disks stops the job, and commits wait for more disks. Not built. | No loss |
| Compare the store's elapsed time, or the wall clock, with the worker's | It would separate the first pair only until the store's machine pauses too, or the restored clock is corrected. Not built. | |

The gap timer only chooses between A and B: after 4 F without the store, the job takes the state for B and asks the disks. So in this one state, safety depends
on a timer. It decides only whether the job *continues from* the steps. Their files are kept either way, except in that case of a restored leader and in the next.

### One lost commit that was not announced (720)

In A, a leader writes a version to its disks, and they all fail before the swap. In B, they fail just after the swap, and the store is rolled back. The disks and the store are the same, and A happens at many
failovers, so a warning would follow ordinary failures. The announcement limits B to the time from the swap to the holder's fsync. To remove it, clients would have to count a step as saved only after
that fsync, which is a second round for each commit.

Keeping such files without a warning was considered again. In a simulated stage of 3 replicas, some disk had a file beyond the store's commit in 7% of 5,000 samples, and in 9% with an fsync of 50 ms instead of 10.
So a leader's failure leaves one that often, each may be B, and a disk that keeps them all fills up. One that keeps the newest few still deletes the others silently, and reserves a version's space for good.

### Commits that a restored leader repeats (720)

It needs commits that were already queued, or a late disk that has joined the holders in the lost history only. `run_with_restored_leader` simulates it with two clusters of one seed. In 100 seeds, 91 lost a commit,
and the branches and nonces missed **16** of those. With the holder table they miss **0**.

The table is in the commit record, and has the id of the last commit that named each disk. The swap that acknowledges a commit updates it, and only then is the commit announced. So a disk whose last announcement is later than its entry,
and earlier than the job's commit, has a lost one. That needs no nonce: a disk refuses a second version with an id that it has. Copy requests carry the table, since they justify deletions.

| Part | Rule |
|---|---|
| Size | It names 32 disks. One id bounds all others, and all commits from before the table. |
| A disk's own check | It also records commits of which the disk has only a repair's copy. It first writes their id to `unlisted/`, and the table then proves nothing about them. |
| A recovery | It keeps the table if it selects the store's own commit, and else drops it. |

**What remains.** After a dropped table or 32 other holders, only the branches and nonces apply. The `xfail` test empties the store before the disk returns. No process was really restored with its memory:
the test with real workers removes the disk's entry from the table, as such a restore would.

| Option | Result |
|---|---|
| A commit that is queued behind another starts a branch | Counted in two simulated jobs of about 8 s: 12 of 59 commits were queued under `backprop`, and 4 of 63 behind a backlog, against 2 branches each. The log would then last for hours, not days (bug 1190), and the other case stays. |
| Keep every file whose nonce the job's history does not name | A failed holder's last file is usually the parent of a branch's parent, and a repair's copy can be any commit. So ordinary failures would warn. |
| Log every commit's nonce | It is exact, and grows by 4 bytes with each commit, for as long as any disk may return. |
| For each disk, the id and nonce of the last commit that was announced to it | It is exact and bounded, if disks tell an announcement from their own check. The table must outlast failovers and recoveries, so it seemed to belong in the version, which is written before its holders are known. Built without nonces, in the commit record, which outlasts failovers and some recoveries. |
| The table in the version as well | It would outlast every recovery, but lacks the holders of the commits that were queued before it, and changes the version format. Not built. |
| Entries for the copies of repairs and evacuations, without `unlisted/` | A leader that has moved on to its next commit discards a leaving disk's change, so an entry could be lost and an ancestor reported. Not built. |

## Cost

A branch takes about 16 bytes, so a version's state grows by at most about 530, in the file and for the commit and each pin of the commit record. A disk reads the header and the state
of each new file once. The format version is 6; files of earlier formats count as made before the first branch.

The announcement adds one message to each other holder of a commit, and a rename and an fsync there. No commit waits for them. On a busy machine, they took 1.0 ms (at most 19; 0.3 ms of processor time)
after the 14.8 ms of a 1 MiB version, as medians of 100. The effect on a job's throughput was not measured.

The holder table adds 61 bytes to a commit record and a copy request with 3 disks, and 585 with 32 (93 and 849 with 60-bit terms). An idle holder of a repair's or a recovery's copy renames one more file. Throughput was not measured.

From a stage's 16th branch on, a disk with its files makes two more reads of the store after each new branch, and rewrites its `roster` file; one of them also writes the log, of at most 70 KB.
A disk that returns after 4,096 branches warns without a proof ([bug 1190](bugs/1190-long-absence-warns.md)), and so does one that is 32 behind if the log has a gap: the store was emptied and no disk in its recovery had the log ([bug 1170](bugs/1170-late-disk-warns-after-empty-store.md)), or 32 branches began between two checks.
