# One recovery procedure for the store

## Problem

Release 0.3.1 inferred a restored store from contradictions and timeouts: leaders wrote their records back, workers waited 10
failure timeouts for silent disks, and 64 terms of history found the forks that still happened. Each fix left a narrower case, and eight
were open (293, 322, 427, 449, 462, 463, 464, 469). A restored store need not contradict anything that a running worker knows, so no such rule can be complete.

The starting design came from a one-stage model: trust only the etcd processes that have served the job without a gap; otherwise fence a
quorum of a roster of disks, and take each stage's highest valid file. This entry lists where the product departs from it.

## Departures from the design

| Design | Built | Why |
|---|---|---|
| A list of trusted process ids, checked on each new connection | One key for each process. The connection completes that key in every request's guard. | No extra round trip, and no cached verdict. Adding a peer's key through a trusted process is safe without any check, since a separate copy never sees it. |
| Term = epoch << 20 | The epoch is a term, 10,000 to 20,000 above all that were seen. A leader commits after 5,000 terms without a commit, and none is claimed after 10,000. | At 10 terms a second, 20 bits last 29 hours, and only 4,096 recoveries fit. Now there is no rollover, about 200,000 recoveries fit, and a request needs no epoch field. |
| A commit's swap compares the roster's revision | A swap that lists a further disk is conditional on that disk's key. | A change of the roster fails no commit, and leaders never read the 21 kB record of 960 disks for a commit or an election. |
| Fence, then wait | Survey without a fence until the recovery can succeed; then fence and survey again. | A recovery that waits for hours uses no terms and changes no disk. |
| Sync the new roster on D domains | On all but Q - 1. | By reasoning, D is too few. With D = 2, roster {a, b, c, d} and a pending removal to {a, b} only on a, a recovery without a may write only c and d. The next one hears a and b, takes {a, b} for complete, and loses the first one's commits. The model's 20,000 runs had not hit this. |
| Write each version again | A hard link under the id (epoch, 0). A reduced `complete` goes only into the commit record. | The bytes and the SHA-256 stay the same, so a local restart copies nothing. The reduction is repeated from the files, with the same result. |
| A disk waits for running writes at the fence | A write checks the epoch again after it has published its file. | No lock: a file is in the report, or its write is not acknowledged. |
| Drop all pins | Keep them if the stored record is at most one commit behind. | Every local start is a recovery, and exact `backprop` needs its pins. After a real loss of the store, those of its common cut are [found on the disks](common-cut.md#after-a-loss-of-the-store). |
| Every worker is in the roster | Only replicas. | A spare that has left cannot delay a recovery (322). |
| Q from all domains of the roster | From those that were running at its last change. On one machine Q is D. | See below. A launcher has no rival, so it needs no intersecting quorums. |
| A new resume id | An epoch beside the resume id | A launcher and its supervisor outlast a recovery. Only workers restart. |

The upstream history became one commit id in the saved state, which is enough to notice a stage that was rolled back alone.

## Wrong guesses

- **Dead disks raised the quorum.** They stay in the roster while a commit lists them. Replacing three machines one after another, as the
  manual says, made 5 domains of which 2 ran, so no further disk could join; six scripted simulations failed. Removing absent disks before each addition fixed three of them, but not
  a job whose dead disks stay listed for lack of domains. Counting only members as running failed too, because a dead stage's record still names its members.
  Asking the disks of a small roster works: 0 of 60 runs of those scripts fail.
- **SIGTERM to 3 of 5 machines** left no quorum either. A leaving worker now removes itself while the others that leave can still vote. That
  still left 22 of 100 small clusters in need of the operator, since listed disks cannot be removed. So it also lowers the quorum to that of the domains that stay, and the first
  stage's leader raises it when domains return.
- **A stage without any version** at first blocked a recovery even with `--accept-loss`. 10 of 1,400 seeds failed, and the six that were examined had lost disks before a stage's first commit. It is
  now a risk that the operator can accept, and an obstacle only if something proves that the stage had saved.
- **The repairer copied to whichever worker answered** at a dead disk's address. That one was not in the leader's view of the roster, so the location was dropped in every round.
- **An adopted version may never have been acknowledged.** A later term can then have continued from its parent, and other stages' tags name those steps. The audit now allows
  that for the terms between the version and the recovery, and takes no recovery's parent as proof of an acknowledgement.
- **Pruning ran while a worker waited.** With disks that are older than the store, it would have deleted the files that `--accept-loss` needs. Found by reading; it now starts with the epoch.
- **Before the first roster, the store's commit records named the disks.** That seemed too rare to matter, but one seed in 4,000 restored such a
  snapshot and lost a commit. Only a store with commits and no roster, which is of an earlier format, now does so. Four more seeds had a first roster that waited for D domains, of which one was unreachable.
- **One address, several members.** Behind a TCP load balancer, a worker that reached another member than the job's creator would have started a recovery before any roster existed. The search now tries up to 32 connections.

Two of 3,000 seeds with many store faults lost every disk that knew an epoch, and the store, before any commit. The accepted recovery then reused terms. That is a new job with
nothing to confuse, so the simulator no longer injects it.

## Options that were not built

- **Electing leaders on the disks** would make the store irrelevant, but each election would need all but D - 1 of the job's disks.
- **Leases or revisions as proof of continuity:** a snapshot restores both.
- **A sidecar file with the checksum** avoids a pass over the tensors, but doubles the files of a commit, and a copied version could not be checked alone.
  The embedded CRC-32 takes 0.08 to 0.09 s for 256 MiB, beside 0.18 to 0.20 s for writing it to memory (three runs on a busy machine).
- **Noticing a data directory from a backup** by its epoch would catch only backups from before the last recovery. Within an epoch it equals a disk that got no further commits (bug 501).

## Measurements

| What | Result |
|---|---|
| Simulator, 48 x 20, empty store, one run | Recovered after 3.4 simulated seconds, with 2,939 reads and 77 swaps; every stage led 0.9 s later. The roster took 6 changes at the start. |
| Processor time of a seed, 40 seeds, two runs each, busy machine | 0.93 and 0.94 s; release 0.3.1, with other random draws, 0.90 and 0.94 s |
| Cluster jobs of 0.3.1 on etcd 3.4.23, 2 x 2: stopped; killed; stopped with one machine replaced | Each continued from its saved steps or later ones, finished, and passed the audit |
| Process identity on etcd 3.4.23 | Works plainly, with TLS and a login without the root role, and behind a TCP proxy |

Not measured: etcd 3.5 and 3.6, and a recovery of many real machines, in which each report carries the roster.

## Rollbacks that keep their identity (bug 501)

A data directory from a backup counted as complete, and an etcd that was restored with its memory as running.

| Option | Result |
|---|---|
| Distrust every disk whose process has restarted, unless the whole roster answers | It also covers volume snapshots. But after a power failure with D = 2, one lost machine would need `--accept-loss`, and so would every local run with one lost directory. Not built. |
| Give a copied directory a new worker id | No new state, but the commit records list the old id, so a directory that is moved with D = 1 would lose its stage. Not built. |
| Record an inode number | A file system reuses it after `rm -r` and `cp -r`, and some do not keep it across mounts. Not built. |
| Record the change time of an empty file | Built. It misses `rsync -a` in place, which skips an unchanged file. Rewriting the file at each commit would cost an fsync. |
| Compare the modify and change times of each stage's directory | Built. Every write of a worker sets both alike, and `rsync -a` sets the first back. It costs nothing. |
| Workers remember the saved step, and write it to their disk when a recovery begins | Built. It covers volume snapshots while any replica of the stage runs, and it is the evidence for a store with a memory snapshot. |

The first design had a leader fail the job when a trusted store went back, since a recovery might select the stale branch. The advice in that
error was `kinetic recover --force`, which selects the same branch. Now the recovery starts at once, and waits if that branch is behind a step that a worker has seen.

### Without a running witness

This was the first attempt. [The next section](#the-store-and-one-disk-together) replaces its rules for a start.

Two cases remained, in which a disk still had the later commits but was late, or was present with only one more commit.

| Case | Now |
|---|---|
| A cold start on a memory snapshot of etcd | A worker gets its epoch only once a commit record changes, a worker with that epoch answers, or the disks confirm the store. After about 2 F it starts a recovery, which ends without a fence if the disks then confirm the store. |
| A volume snapshot, a store that lacks commits, and a silent holder | A disk is *current* only if its worker has run since it caught up. While any disk is silent, the others that are not current count as missing. |
| A memory snapshot under a leader that has made no commit since | It compares the revision of its record, which every heartbeat raises. |

A worker restarts for a recovery, so it passes "current" to its successor through its disk, with a random id from its supervisor's memory.
A mark without that id would be restored by a snapshot that was taken during an earlier recovery.

**What no protocol can detect.** Let history A end at time t with a power failure that destroys the domains S. In history B, snapshots of the store and of
all other machines are taken at t, the job continues with copies in S, and then the snapshots are restored while S is late. Every message and file is the same in both
until S returns, which has no deadline. So a job either waits for an operator in A or loses commits in B. The same holds if the other machines were off or paused from t on,
instead of restored. If S is empty, waiting cannot help. For the rest, the line is drawn at the failures that P1 promises to survive:

| The store agrees with every disk that answers, and | Result |
|---|---|
| A worker has run since t | It continues, whatever S is. Otherwise each election would need all but D - 1 of the job's disks, and a burst of preemptions would stop the job. |
| No worker has, and S has fewer than D domains | It continues. B then needs a rolled-back holder, or holders that joined after t and of which no answering disk has heard. |
| No worker has, and S has D or more | It waits. This is the cost: such a start, which used to continue if one copy of each version remained, needs `--accept-loss`. |

The other cost is a recovery of an older or empty store with one dead machine and Q - 1 that were down when the store failed. It waits too.

| Option | Why not |
|---|---|
| Q instead of D at a cold start | Q is 1 for 3 machines with D = 3, and after SIGTERM to all. A power failure with one lost disk would need the operator. |
| Distrust every restarted disk even if the store agrees | The same, for any job whose etcd shares the power failure. |
| Recover at every cold start, as on one machine | A finished job could not be exported from fewer than D domains, and a job of one worker would recover at each crash. Full disks cannot be fenced, so a simulated job never released the pins that had filled them. |
| Ask only the holders that the store lists | A later commit need not use any of them. |
| Compare etcd's uptime with the worker's clock | It depends on what a hypervisor does to the guest's clocks, and misses old keys in a running etcd. |
| Let a worker without an epoch pass every handshake | A link of an old epoch could outlast the recovery. The inspection dials as a client instead. |

A cold start's recovery that misses Q or more domains still intersects every later one. It fences all but D - 1 domains of the store's active and pending roster together,
and a later recovery hears at least D domains of the roster that it finds.

In a trial, 1,277 simulated jobs had volume snapshots and cold starts on memory snapshots among their random faults. None lost a saved step. In one, the snapshot lacked
a term whose first file had not been acknowledged, and the job used that term again. A later recovery could select such a file from a late disk, so the assumption covers it too.
A fence at every cold start with a missing disk would prevent that, but nearly every start has one, and full disks cannot be fenced. The two faults are not among the seeds' own, since they can also produce the assumed states.

### The store and one disk together

The line above left bug 501 open: etcd and one holder return to snapshots of the same time, the other holders are late, and everything that answers agrees. So did a leader that had
been paused since a snapshot with memory. Both were left because the state equals an ordinary failure. The project's rules put saved data before availability, so the line has moved.

| Part | Rule |
|---|---|
| One count of missing domains | While a disk is silent, a restarted one counts as missing too: any one if the store agrees with the disks, else all. The quorum is always Q. |
| Continuing without a recovery | Only if that count is below Q with all restarted disks in it. So a start needs every disk, and any other is fenced. |
| Gaps | A process that has had no contact with its commit record for 4 F, and at least 4 s, swaps nothing until it has verified the store as a starting one does. Syncs carry the record's revision, so a follower notices any rollback, also one without a commit of its stage. |
| Outages | If most domains kept running through the gap and contradict nothing, that verifies the store. |
| Late disks | The roster lists each recovery's selected commits. A disk moves valid files between that commit and the epoch to `missed/` if one proves a later acknowledgement, or if a loss was accepted. |

D in place of Q at a cold start was a hole of its own. With 3 machines and D = 3, two are replaced while they are down, and the third alone has the new roster. After a memory snapshot of etcd,
the two former ones were enough to continue, with no disk rolled back.

The cost: after a power failure, one dead machine needs `--accept-loss` unless Q is 3, and two always do. The same holds for a stopped job that is resumed with a replaced machine. Bug 504 is now
intended, and wider: its restarted leader may be a snapshot, and its running follower may have missed the last commit.

| Option | Why not |
|---|---|
| Distrust every restarted disk even if the store agrees | One dead machine of 960 would need the operator after each power failure. |
| Assume one rollback also if the store lacks commits | One parameter less, but it would continue in states in which the job already waited. |
| Await only the disks that a stage could have used | A leader scans all stages for disks when its own fail, and any Q disks can admit others. Restricting both changes the commit path, and only turns two dead machines into two near ones. |
| Restart a worker after a gap | Each outage of the store would discard all unsaved steps. |
| Stop only commits after a gap, not heartbeats | A changed record would no longer verify the store for others. |
| The same quorum after an outage as after a pause | Built first. With etcd stopped for 9 s, one dead machine of 3, or three of 9, then needed `--accept-loss` (one real run each). That is an ordinary event, so a cut-off majority is part of bug 720. |
| Count the time in which a pass holds the interpreter lock | Built first. Heartbeats waited for verifications, and two simulated jobs repeated passes or opened their window. Its processor time is now discounted. A sleep with the lock looks like SIGSTOP, so recurring gaps are tolerated too. |
| Count a build as a gap | Every start of a large model would inspect all disks a second time. |
| A random branch id in each version | It would let late disks report the remaining cases too (bug 720). It changes the saved state, and was [built later](branches.md). |

`tests/simulation/rollbacks.py` draws the shape, the snapshots, and which machines are stopped, paused, cut off, late or running. Its first failures, 2 of 40 seeds, were terms that had saved
nothing and were used again after all disks had confirmed the store. No file or tag names such a term, so that scenario allows it. Seeds 1,000 to 1,299 then passed at 5b273141, and 2,000 to 2,149 at 693894ca.

| Simulator, 48 x 20, F = 1.5 s, one run each | Seconds until every stage leads and every worker has verified the store | Read from the store |
|---|---|---|
| An outage of 8 s | 2.0, with no election, and one leader inspecting the disks | 108 MB |
| A power failure with etcd; none or one machine dead | 5.0 | 63 and 64 MB |
| A power failure that etcd outlasts; none or one dead | 7.5 and 7.6 | 415 and 421 MB |

The simulated store has no processor limit, and its workers start within a second. The next section has real machines.

## The search for a trusted process in a large job

After a power failure of 120 machines and etcd, the first worker marked the store 23 s after it had started (one run). The logs show no cause. By reading, each worker made two searches at once,
and a search of an untrusted store opens 8 connections to each member and reads `/metrics` twice on each. All of them shared etcd's processor, so none ended early. In a job of over 32 workers, each now
searches at a random time within 0.1 s for each further worker, and until then makes one conditional read in each F.

That was not enough, and its own gain is unmeasured. With it, 480 machines and a 3-member etcd of 2 cores each saved again 65 s after their relaunch, against a target of 30 s (one run, nothing lost).
The recovery began after 46 s and took 13 s, and the members used 74 to 97% of their cores. Most workers' first dials came after about 40 s, so the time now seems to go into their start, before
the search. Every new connection reads `/metrics`, which is the likely cost. Not examined.
