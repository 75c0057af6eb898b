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
| A new branch | After an election, and after the leader has lost a replica or failed to write to a holder. A handover keeps the branch. |
| Proof of a loss | A file whose *parent* is outside the job's history. A leader writes a version only after its parent's acknowledgement. |
| A write | It carries the lineage of the commit that justifies its deletions. A disk with such a proof refuses it. |
| The periodic check, the start and the exit of a worker | They read the store, and move the whole other branch to `missed/`. `status` warns. |
| A recovery that finds both | It leaves out a branch that has higher ids but no more steps than the store's ([bug 900](bugs/900-recovery-selects-shorter-branch.md)). |
| The other branch has higher ids and more steps, and the job has had [no recovery since the fork](bugs/953-late-disk-of-same-epoch.md) | The disk starts a recovery instead, as before. The disks of the shorter branch then keep and report theirs. |

Two histories stay on one branch only if one leader continues in both, so it was restored with its memory. It then misses the late
machine, as a replica or as a holder, and starts a branch within a failure timeout.

## Options

| Option | Result |
|---|---|
| One id for the version, without a history | It cannot tell an old ancestor from another branch. Not built. |
| A branch for each term | Handovers can use 10 terms a second, so 32 branches would cover 3 s. Not built. |
| For each disk, the last commit that it was sent | It has no window, but repairs and evacuations copy files without the leader, which would give false warnings. Not built. |
| The chain of step records | It is complete, but a deletion would need the logs of other disks. Not built. |
| A write moves the other branch to `missed/` | A deposed leader of the lost history could then remove the job's own version from its holders. Not built. |
| A recovery whenever the disk has higher ids | Built first, since it was the old rule. In the first simulated seed, a leader that had never lost its term was at step 1,614, and the recovery offered step 207 of a later term. Hence "and more steps". |
| No lineage in the pins of a commit record | Not built: a pin equals its commit everywhere, and the checkers rely on that. |
| No lineage in step record blocks | Built. The audit compared whole states, so most groups of seeds failed until it left this field out. |

## What no protocol can do

These remain bugs, each with a test in `tests/known_bugs/test_recovery_limits.py`.

**Continuing from the lost steps (501, 720).** In history A, the machines S are destroyed at time t, and the others then pause or lose the store for some seconds. In history B, S
continues during those seconds and saves steps on its own disks; then the store, with its memory, returns to t, and S is late. Every file, message and clock
outside S is the same in both until S returns, and nothing bounds that. A job that continues in A therefore loses steps in B, and one that waits in B
waits for an operator in A. Only a commit that needs a disk outside S prevents B. For every S, that means a majority of the job's disks in each commit, or the
consent of the previous holders to each change of holders, and then the loss of those holders stops the job. The same argument holds for a start
with the store and two or more disks rolled back, where A is a power failure that destroys one machine.

The gap timer only chooses between the two: after 4 F without the store, the job takes the state for B and asks the disks. So in this one state, safety depends
on a timer. Since this change, the timer decides only whether the job *continues from* the steps. Their files are kept either way, with two exceptions:

**One lost commit (720).** A leader writes a version to its disks and dies before the swap, or it dies after the swap and the store is rolled back. The disks and the store are the same in both, and the first
happens at many failovers. Keeping every such file would fill the disks and warn after ordinary failures. An acknowledgement on the disks would cost a second round of fsyncs for each commit, and would
only move the window to before that round.

**More than 32 branches (720).** A disk that returns after 32 further elections or lost replicas of the stage cannot place its files, and deletes them. Keeping them would warn about
every machine that returns late to a job with much churn. A longer list costs space in every heartbeat.

## Cost

A branch takes about 11 bytes, so a version's state grows by at most about 370, in the file and for the commit and each pin of the commit record. A disk reads the header and the state
of each new file once. The format version is 6; files of earlier formats count as made before the first branch.
