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
