# Telling a busy process or network from a failed one

## A pass that holds the interpreter lock

**Problem.** pybind11, Cython and Numba functions keep the GIL by default. With a 2.5 s pass of that kind, no heartbeat
left the worker, its links closed, the finished pass was dropped with them, and the job was at step 0 after 100 s.

| Option | Verdict |
|---|---|
| Passes in a child process | Not built. Every payload, weights version and gradient sum would cross one more boundary. |
| TCP keepalive or `tcpi_segs_in`, as in 0.2.0 | A stopped process's kernel answers too. |
| A native thread that writes heartbeats on the links | It cannot share a link's TLS state or interleave with a partly written frame. Urgent bytes enter the stream when a second one arrives. |
| A UDP echo | It needs another firewall rule. |
| A helper process on the listening socket | Several MiB for each worker. It must poll its parent for SIGSTOP, and holds the port after a SIGKILL. |
| A native thread on the listening socket | Chosen. It stops and dies with its process, and wakes four times a second. |

The thread accepts connections only while the event loop has missed a tick, sends one byte and closes them. A link that
has been silent for five ticks dials its peer's port, and that byte restarts its timeout. A real dialer dials again, so
no socket passes between the thread and the loop.

A deadlock under the lock would be answered for ever, and a transfer from that worker would never fail. The thread
therefore stops after 40 failure timeouts, or 4 times the longest stall that has ended.

Links were only the first of the timers that such a pass broke:

| Timer | Change |
|---|---|
| Followers replaced a leader whose record was unchanged; one that was still dialing did so after F / 2, and then the old leader did the same to it | A leader is suspected only once its link has closed, or it says that it cannot reach the store. |
| On waking, the leader said exactly that | Its silence is counted in ticks. |
| A spare took slot 0 of a stage whose record was unchanged for 7 F | It probes the leader first. |
| Disk operations timed out after 8 F | The timeout runs in 64 slices, and a stall uses one. |
| urllib3's total timeout counted the wait for the lock | Separate timeouts for connecting and reading. |

Six steps of 2.5 s passes now finish in 34 s with start-up, and six of 8 s passes on three replicas in 73 s, all in term 1.

Those short runs hid one more delay. Between consecutive passes the disk and store threads rarely got the lock, and a slow
commit lengthens the commit period: a stage with 2 s passes on two replicas had made 30 steps after 80 s and saved 1. The
next pass now waits for 2% of the stall, at most a tick. With 1.5 s passes on one replica, the saved step then rose at every
3 s sample instead of every 6 to 12 s; 5% gained nothing more. With two replicas and two guests, all in such passes, gaps of
up to 40 s remained, because the disks that hold the copies stall too.

## Overlapping checkpoint requests

**Problem.** A stage keeps two pins. While the first stage was more than two cuts ahead of the last, every new request
displaced the pin that an earlier export waited for, and none of 12 completed.

More pins only move the limit, and cost a version on three disks each. Fetching each stage's pin as soon as it appears
still loses a race when a transfer takes longer than two cuts. Exporters now list their request numbers in the store under
leases, request n is issued only once no live export needs n - 2, and all that wait share it. Workers are unchanged.

## A slow network

**Problem.** On six machines with 30 ms, 1% loss and 100 Mbit/s, stages of 21 million parameters had an election in 345 s,
and the docs advised a longer timeout.

`benchmarks/slow_network.py` emulates such links between network namespaces. It never produced an election in commit
480e38d either, so it shows only that the causes are rarer. They were addressed as follows:

- A late record alone no longer replaces a leader (see above).
- A silent link whose peer answers a probe from a running event loop gets more time, about 8 F in all. A probe starts at
  every tick, since TCP repeats a lost SYN only after a second.
- etcd's timeout is 8 times its recent latency, from 1 to 8 s. Doubling it after each failure was not built: it would delay
  the recovery from a partition.

3 x 2 with 16 frames a replica, 100 Mbit/s, 30 ms, an MTU of 60,000; single runs on two cores of an overloaded machine.
Each cell is 480e38d, then the new code. Link timeouts are logged at most once a peer in 30 s.

| Parameters, loss, queue, algorithm, duration | Elections | Link timeouts | Store errors | Steps | Lowest saved step |
|---|---|---|---|---|---|
| 21 million, 1%, 2 s, BBR, 300 s | 0; 0 | 0; 0 | 26; 1 | 46; 55 | 27; 0 |
| 5 million, 5%, 50 ms, BBR, 120 s (one probe at a time) | 0; 0 | 15; 4 | 27; 6 | 149; 90 | 84; 0 |
| 5 million, none, 3 s, CUBIC, 120 s | 0; 0 | 0; 0 | 3; 0 | 147; 80 | 84; 0 |
| 5 million, 1%, 200 ms, BBR, 80 s | 0; 0 | 0; 0 | 12; 0 | 104; 53 | 37; 0 |

The runs showed three other things:

1. A commit of 378 MB took 60 to 110 s, and the period was 4 times that, so nothing was saved in 300 s. The gap between commits
   is now 60 s at most, and the first row's job had then saved 17 to 44 of 60 steps after 480 s.
2. A leader that started 6 s before the other workers resigned for lack of disks. Before its first commit it now stays.
3. The smaller stages make half of 480e38d's steps. Wrong guess: late sums, which an untrusted stage sends at every step.
   Deferring them regardless of trust gave 51 steps against 53, because an idle replica also sends them whenever a step outlasts
   a sync period. Without that rule too it was 67. The larger cause is the shares: 480e38d's leaders ran 80 to 94% of the batches,
   which need no transfer, while routing tables count only the time of passes and gave them 57%. Neither is changed: both matter
   only where a step's transfers take much longer than its passes.

## Large stages

2 x 8 PyTorch stages of 20.8 million parameters, one core each, single runs on a quiet machine with a clean audit: the bare
passes were 90% of a step at 2,048 frames a replica (14 steps, loss 3.26) and 68% at 512 (24 steps, 3.20). In a 2 x 3 run, a
step cost a leader about 300 ms of processor time on the control thread, 160 in the optimizer, 150 to take its own sums and 125
on disk threads, and a follower 170 and 150 on the control and disk threads. 2 x 2 stages of 100 million parameters made their
8 steps with a clean audit, no election and 6.1 GiB of peak RSS; that is too short to judge the loss (4.00).

## The timers of release 0.4.0

Safety depends on none of them. F is `failure_timeout_seconds`, and a heartbeat is F / 6.

| Timer | Length |
|---|---|
| Silence that closes a link | F, checked every F / 8; up to 8 F while the process's links have round trips above 50 ms |
| A process whose probe says that its event loop is busy | 40 F, or 4 times its longest such stall |
| A request to etcd | 1 s; up to 8 s with its recent latency, and doubled by each timeout. A new client repeats its first read with 8 s, and gives its first write as long. |
| A disk operation that counts as hung | 8 F |
| Reports, syncs, store heartbeats and polls, and redials | A heartbeat, or a small multiple |
| A probe of the leader | F / 3, or up to F for long steps or commit periods. A replica that was deposed while it ran sends none for 4 F, doubled by each repeat. |
| An unchanged commit record before an election | F / 2, or 4 F if the leader is still heard; 4 F also before it resigns |
| Being cut off before giving batches back | F from the next stage (2 F from the end of an outage of all replicas), 3 F from the leader |
| Silence, or one pass, that makes a replica overdue | F / 2, or F; at least 4 times the stage's longest recent pass |
| A new leader's wait for the earlier replicas | F |
| A new chain's wait for a stage that has not started | 8 F |
| Checks of a version's copies | Every F, and a repair follows the second that fails. A disk hashes a file when its metadata changes, and every 400 F. |
| An unchanged commit record before another stage repairs its copies | 10 F |
| A failing relay before it is bypassed | F |
| Commit period, from start to start | `commit_seconds`, whose default grows with the stage up to 30 s. Slow commits extend it to 4 times their duration, but to at most 60 s after the end of the previous one. |
| A late last copy before another disk is asked | As long again as the others took |
| An incomplete share's wait; a relay's wait for its group | One step, or F / 24 if that is less, but at least one batch; one step. Both are a tenth of a step for six steps after the table changes. |
| A late step before the leader asks for reports; the wait for an answer | Two usual steps; one step, and at least 32 ms, two passes and four round trips |
| Syncs and tables after changes of speed or membership | At most one in 0.5 ms for each follower |

A worker's control thread handles links and metadata. Passes run on a second thread and the optimizer on a third, and
their completions are events, so a long pass closes no link and causes no election. Only the
[watchdog](../docs/cluster.md#crashes-and-hangs) limits its length. Only a built-in stage whose passes take
under about 10 ms runs them between polls instead. While a pass holds the interpreter lock, a native thread answers the peers' probes.
Gradient sums and weights use other links than the leader's control
messages. Disks pull version files in chunks, on links of their own.
