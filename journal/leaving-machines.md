# Leaving machines, step record repair and slots

All figures are from four cores of a shared machine with a load average of 50 to 130.

## Problems

- SIGTERM to the three holders of a stage's version sent the last commit to those same disks. All exited 0, and the stage had no copy
  although seven disks remained. The `churn` check found it.
- Step records were written once. After each disk had been replaced in turn, the audit exited 3.
- A new machine could fill a live stage while another had no worker, and a worker moved only if it remembered the stages that had been silent at its start.
- With one replica, a planned SIGTERM stalled the chain for 17 to 20 s beside idle spares.

## Who moves the copies

| Option | Verdict |
|---|---|
| The leader's repairer treats a leaving disk as lost | Not built. The leader may be leaving too, another stage's leader takes over only after 10 F, and a repair needs two rounds within one term, which warm standbys will not allow. |
| A commit refuses leaving disks | Not built. When the whole job exits, every disk is leaving, and each refusal would cost a round or a transfer. Leaving disks only rank last. |
| **The leaving disk copies, and swaps the locations itself** | Chosen. It needs no leader, and knows by itself when it is done. A leader merges the locations when its own swap fails. |

A round makes one copy and then asks again, so that holders that leave together see each other's copies and do not each make all three.

## What the simulator found

Its checker requires a valid file on a listed, existing disk for every version in a commit record, every 20 ms, while each disk is destroyed as soon as
its process exits. Nine scripted cases passed at once. The random groups then broke the first design six times:

| Fault | Fix |
|---|---|
| X copied to T, T began to leave, saw itself unlisted and exited, and X then listed only T. | A disk also moves the versions that it holds without being listed, and a round that copies drops no location. |
| A commit landed on the disk while it was leaving the roster. | The check is repeated after that step. |
| The timeout of 40 F ran during the leader's own slow save, and during a long copy that failed. | It counts from the end of the save, and from the end of any copy. |
| A copy of 24 s looked like 24 s of silence of the store, since no poll had been sent. | Only unanswered polls count. |
| With fewer than a quorum of the roster left, no replacement could join. | A leaving disk removes itself from the roster. Its quorum also falls as machines leave; see [recovery.md](recovery.md). |

Real processes found one more. After a recovery every worker restarts, and refused one link. The leaving disk excluded those workers for good and
gave up with the only copy. Silent disks are now asked again for 4 F while no copy would stay.

With versions of 41 MB, three holders that left together had put a first copy of the version and of the pin on a staying disk after 2.4 s, and exited after 11 s
(one run). A run with 305 MB was abandoned before the signal, for lack of processor time and disk space. SIGTERM to all six machines of a small job takes 2.0 to 2.4 s, against 1.6 to 1.7 s in 0.3.1.

## Step records

| Option | Verdict |
|---|---|
| Locations of each block, or a list of record holders, in the commit record | Not built. It grows, and a recovery would have to rebuild it. |
| The leader collects inventories from all disks after a loss | Not built: 48 leaders x 1,000 disks for each lost machine. |
| A repair copy of a version also pulls the records | Not built. Up to 256 MiB of records would delay the copy that matters, within a notice of 30 s. |
| **Each disk offers its blocks to the holders of the newest version** | Chosen. It has no stored state, and follows repairs, evacuations and recoveries alike. |

The cost is that a disk which has once held a stage's version keeps that stage's whole history, within `limits.record_bytes`. A full log would ask again for
each block that it had displaced, so it refuses ids below the newest displaced one.

At first `copy_warning` ended as soon as the version was repaired, so an operator who followed it could destroy the last disk with some records.

| Option | Verdict |
|---|---|
| A disk counts as a copy only if its log is a complete chain | Not built. Records that were lost or displaced earlier would keep the warning forever. |
| The leader compares the holders' logs, or records which holders it has verified | Not built. A running stage's holders change with every lag, and each change would warn although no disk is lost. |
| **Each disk reports that a holder is behind, from a closed link or a failed exchange until all holders have its blocks** | Chosen. The link closes before the leader notices the loss, so the two warnings overlap. A spare's disk reports nothing. |

## Slots

One ranking replaced the rules for silent stages: a holder is present while there is recent evidence of it, and a spare goes to the stage with the fewest. A
worker cannot afford to watch all stages (960 workers x 340 kB a poll), and watching only while idle would miss a dead last stage during the whole lead. So each
worker watches at random intervals of up to N x F for N workers, which is about two watches in each F at any size. That is reasoned, and not measured above 12 workers.

A leaving worker releases its slot only after its last commit, since a spare would depose a leader that makes no step for 4 F. Deleting the record would lose
the worker's slot across a restart of the whole job, so it is only marked. With 4 x 1 and two spares, three removals stopped the saved steps for 1.9, 3.4 and 2.7 s.

## SIGTERM during a step that holds the interpreter lock

Waiting for every busy leader was the simplest fix, but one machine could then not leave during another's long pass. The supervisor now marks its workers' slots
as leaving. That was half of the bug: after the stall, the leader took its own 30 s step for a hang and resigned with the unsaved steps.

## The acceptance run

`python -m tests.promises.replacement --data SHARDS` on the spoken digits with 24 augmented copies, 4 x 3 machines, one pair of runs a row. The times are from a fault to the completion
of a new batch. Every run finished, and passed the audit.

| Frames | Restore | Deletion | SIGTERM to 4 machines; their exit | Held-out loss | Without faults |
|---|---|---|---|---|---|
| 4 million | 3.6 s | 6.3 s | 12.9 s; 2.5 s | 0.839 | 0.817 |
| 6 million | 15.9 s | 8.3 s | 14.9 s; 3.0 s | 0.999 | 0.988 |
| 6 million, another seed | 13.8 s | 8.9 s | 24.1 s; 4.2 s | 0.992 | 0.970 |
| 10 million | 51.7 s | 18.3 s | 17.5 s; 3.4 s | 1.069 | 1.095 |
| 2.8 million, after the fixes below | 25.1 s | 11.0 s | 14.4 s; 4.1 s | 0.871 | 0.823 |

The held-out loss rises with the length, because this model overfits, so the comparison is weak. The last row is 5.8% worse, which exceeds the script's tolerance of 3%; the cause is not isolated.
The observer found nothing in that run. It flagged the four before it, although no step was lost. In the first, it read the restored
store before its recovery. In the next two, `status` showed that store's counters while it said that the store must be rebuilt. In the fourth, a recovery ended during a call of `status`, which then showed 0 saved steps
without that reason. `status` now asks before it reads, too.

Those runs had four overloaded cores. Three later pairs had 14 cores and 4 million frames, and all exited 0: the audit and the observer found nothing.

| Seed | Restore | Deletion | SIGTERM to 4 machines; their exit | Held-out loss | Without faults |
|---|---|---|---|---|---|
| 0 | 6.1 s | 6.8 s | 9.7 s; 1.8 s | 0.892 | 0.875 |
| 1 | 6.1 s | 5.8 s | 9.5 s; 1.8 s | 0.895 | 0.897 |
| 2 | 5.8 s | 5.6 s | 9.8 s; 2.0 s | 0.910 | 0.921 |

## The supervisor

It scanned the process table on each SIGCHLD, which SIGSTOP and SIGCONT raise too: 55,000 reads for 40 stops. It now scans only after it has reaped a child.

## SIGTERM at any point of a worker's life

A test of SIGTERM during an outage of the store failed in about 1 run of 8 under load: the signal arrived as a worker exited to restart, and the machine exited 0
with the only copy. `Popen.wait` delays a `KeyboardInterrupt` by 0.25 s, which moved the signal into that restart. The cause was general: the command printed
"The workers have left the job" after any interrupt, whatever its workers had done.

| Option | Result |
|---|---|
| Restart a worker that exits with one of two codes after SIGTERM | Tried first. It passed that test 20 times in 20, but failed 7 of the 9 tests that send the signal at a breakpoint. |
| Block SIGTERM until the worker has its handler | Not built. It misses a worker that has already chosen to restart, a crash, and the command's own checks. |
| **Exit 0 only if every worker has returned `STOPPED`; replace any other by a process that only evacuates** | Chosen. The command starts such processes itself if it had no supervisor yet. |

The breakpoints found a second cause. On SIGTERM the supervisor started a thread that marked the slots, and that thread's first request imports the etcd client.
A worker that was forked meanwhile inherited the held locks, and hung silently until it was killed. The supervisor now forks for that request, and has one thread.

## A busy disk blocked the roster

A machine once took 60 s to leave, under load, while another stage's pass held the interpreter lock. Its copies had gone to a disk that apparently had not joined the roster
yet. A join asks every disk of a small roster whether it is present, and a busy process keeps its link open without replying. Leaders and leaving workers now
give that request 8 F, after which the disk counts as silent, as it does after a closed link. With a pass of 55 s and a spare that must join, the exit took 19.6 s
instead of 60.5 s (one run each, on three overloaded cores).

## A spare that restarts for its slot

Leaving machines exited 0 with one copy too few (681). A spare with standbys restarts when it takes a slot, which is just what a departure makes it do.
An evacuation excluded such a disk for good, in three ways:

| The restarting disk | Fix |
|---|---|
| Answered that it was leaving, as every exiting process did | It says so only if it will not restart. |
| Did not answer, and was asked again only while no copy at all would stay | It is asked again for 4 F while its failure domain would add a missing copy. |
| Closed its link during a copy, and was never asked again, even for the last copy | The same. The simulator showed that this could lose the only copy, with a warning and exit code 0. |

The cost is an exit that is 4 F later if a needed domain's only disk is dead or full. The real test failed in 2 of 2 runs before the fixes. The simulator had missed
all three, because its replacements start with their slots.

## Waits that stay

| Issue | Why no small change closes it |
|---|---|
| 500 | Without a quorum of the old roster, a later recovery could miss the new one. |
| 510 | The window starts before any replacement has joined. Its end has moved from 12 failure timeouts after that to about 2. |
| 502 | An emptied store looks like a new one. Only a wait at the start of every new job would help, and no length is provably enough. |
| 503 | The true counters are on the disks, and the recovery is what reads them. |

## The rules of release 0.4.0

F is the failure timeout.

A leader that gets SIGTERM or sees `stop` saves its steps, and the other exiting workers keep their disks available for it.
Only the watchdog limits the wait for a running optimizer step. Commits get up to 40 F, unless their disks or the store keep failing.

On a cluster, a worker that gets SIGTERM also **evacuates** its disk (`protocol/evacuation.py`), which needs no leader. It
reports that it is leaving, so that commits and repairs use its disk last. For each stage of which it has files, it works in rounds: it asks
the listed disks and some replicas' which files they hold, makes one copy, and swaps the changed locations into the commit record. A leader
adopts them when its own next swap fails. A disk is dropped from the locations only in a later round, in which `durable_copies`
staying failure domains have answered with the file. The worker also waits for the swap of a commit whose file it has just written.
