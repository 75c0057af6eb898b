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
