# The transport

Figures are from 4 cores of a busy 32-core AMD EPYC virtual machine, with uvloop.

## Telling a stopped peer from a partition

**Problem.** A peer that is stopped for 90 s should keep its connection. A partitioned connection must be replaced,
because TCP doubles its retransmission timeout and stays silent long after the partition heals.

| Option | Result |
|---|---|
| `TCP_USER_TIMEOUT` of 2 s | Rejected. Against a live peer that did not read, the kernel closed the connection after 2.3 s (4 of 4 runs): the timeout also runs during a zero window. |
| Keepalive alone | Not built. It does not run while data is unacknowledged, which is the case that matters. |
| Application heartbeats | Not built. A stopped process sends none, so both faults look the same. |
| Keepalive every second on both ends, and a check of `tcpi_segs_in` | Chosen. A stopped process's kernel still sends probes and acknowledgements. No segment for 3 s means a partition. |

The connection is then reset (`SO_LINGER` 0), so the kernel does not deliver its stale data later. A dial starts a new
connection attempt every second and keeps the earlier ones, for 10 s: one short timeout would fail on paths whose first
packet takes seconds, and one long timeout would leave recovery to the SYN back-off. Loopback connections skip the
probes.

Between two network namespaces with TLS, a `blackhole` queueing discipline on both ends and 50 messages a second:

| Partition (s) | 1 | 2 | 2.9 | 3.3 | 5 | 8.5 | 14.2 | 30 |
|---|---|---|---|---|---|---|---|---|
| Healing to first reply (s) | 0.46 | 1.24 | 0.25 | 0.24 | 0.23 | 0.73 | 0.78 | 0.24 |

Detection took 3.0 to 3.5 s. A peer stopped for 90 s under 10 MB/s of droppable messages kept its connection, the
sender grew by 2 MiB, and replies resumed 2 ms after SIGCONT. Two earlier attempts at that run showed no replies. In the
one with logging the stopped process had died when the shell that started it in the background exited; the foreground
run is the one reported.

Known gap: a partition that begins during a handshake is noticed only by the 10 s handshake timeout.

## Simultaneous dials

Closing one of the two connections by a tie-break loses or reorders the messages already written to it. Both stay open
instead, and each side sends on the one it authenticated first. The cost is one extra socket in a rare case.

## Cost per message

`send` encodes directly into the peer's output buffer. All connections read into one 256 KiB buffer and complete frames
are decoded from it; a frame that spans reads is received into a buffer of its own size. No alternative was measured.

Echo between two processes on loopback; CPU time of one process to send and receive one message, range of 3 runs:

| Payload | In flight | With secret (us) | With TLS (us) |
|---|---|---|---|
| 8 KiB | 1 | 54 to 68 | 65 to 77 |
| 8 KiB | 32 | 6 to 9 | 19 to 21 |
| 64 KiB | 8 | 23 to 36 | 124 to 137 |
| 2 MiB | 2 | 920 to 1,270 | 5,300 to 5,700 |

Wake-ups and system calls dominate small messages, which is why `flush` writes once per turn. An idle connection
without TLS added 1 KiB of resident memory (200 connections). The same measurement with TLS was invalid, because the
process was still releasing memory from the previous run.
