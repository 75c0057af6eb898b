# Links and file transfers

Figures are from a busy 32-core AMD EPYC virtual machine (ext4 without a journal), with uvloop. Memory that the machine
has not touched recently faults in at about 350 MB/s, which bounds several figures below.

## Links instead of datagrams

**Problem.** The transport of 0.2.0 could drop messages, limited them by the model's size, and copied each one into a
buffer for each peer. It also had a failure detector of its own beside the protocol's timers.

A link is one connection. Silence is counted in ticks of the event loop (8 to a timeout), not in seconds, so a stall of
the observer counts as one tick and needs no special case. From 64 KiB on, a payload follows its frame as raw bytes: it
is written from the caller's buffer, 1 MiB for each iteration of the loop, and read into a buffer of its own.

Two processes on loopback, two alternating runs. CPU time of one process to send and receive one message, in us:

| Payload, in flight | 0.2.0 | Links | 0.2.0, TLS | Links, TLS |
|---|---|---|---|---|
| 100 B, 1 | 46, 49 | 39, 60 | 59, 52 | 50, 65 |
| 100 B, 32 | 3.5, 4.7 | 2.9, 3.6 | 3.7, 4.5 | 3.6, 4.2 |
| 8 KiB, 32 | 5.2, 6.0 | 4.9, 5.9 | 16, 16 | 17, 16 |
| 64 KiB, 8 | 36, 22 | 29, 39 | 103, 111 | 123, 127 |
| 2 MiB, 2 | 1,280, 1,280 | 1,030, 1,270 | 10,800, 11,200 | 4,900, 4,500 |

Small messages cost the same within the noise, because wake-ups and system calls dominate. Large ones, at the sender:

| | MB/s | Longest stall of the loop (ms) | Added memory (MiB) |
|---|---|---|---|
| 512 MiB, 0.2.0 | 383, 419 | 367, 347 | 513 |
| 512 MiB, links | 347, 294 | 3 | 1 |
| 512 MiB with TLS, 0.2.0 | 133, 135 | 2,340, 2,500 | 1,539 |
| 512 MiB with TLS, links | 303, 646 | 6 | 3 |
| The same 64 MiB 20 times with TLS, 0.2.0 | 135, 143 | 5,660, 4,730 | 3,845 |
| The same on 20 links | 373, 332 | 97 | 45 |

One message of 4,200 MiB arrived at 373 MB/s, with a longest stall of 11 ms.

## A thousand dials at once

The first version gave TCP and TLS set-up one failure timeout (1.5 s). With 960 TLS dials from three processes, 583
timed out (655 with everything on one core): a handshake costs the acceptor milliseconds, and it served all of them in
lockstep. A longer timeout would delay the verdict on a stopped peer, whose kernel still accepts connections.

The acceptor now admits 64 handshakes at a time, and sends a plain heartbeat byte to those that wait. All 960 got through
in 3.7 s (6.9 s on one core). The cost is one more round trip for each TLS dial. Heartbeats of 320 idle TLS links take
about 5% of a core.

## False verdicts

200 TLS links between two network namespaces, 6 of them saturating 100 Mbit/s, with a round trip of about 30 ms and BBR.
Half had `TCP_THIN_LINEAR_TIMEOUTS`, on the guess that the back-off of retransmissions would close idle links.

| Loss | Duration (s) | Closed of 100 | With the option | Failed dials, without and with |
|---|---|---|---|---|
| 1% | 90 | 0 | 0 | 0, 0 |
| 5% | 90 | 0 | 1 | 2, 2 |
| 10% | 45 | 6 | 9 | 15, 11 |

The option gained nothing and is not set. The false verdicts that did occur in training came from the GIL: at 21 million
parameters, on an overloaded machine, the event loop did not run for 0.8 to 1.4 s during the first steps. Stack dumps
showed compiled kernels and a `bytes.join` that held the GIL over a whole stage. A worker now logs such stalls.

One plain connection on that network at 1% loss carried 91 Mbit/s with BBR, 6.9 with CUBIC and 6.3 with Reno. Links use
the system's algorithm. Training was measured with BBR only: 2 stages of 2 replicas with etcd and default settings.

| Parameters a stage | Duration (s) | Steps | Commits of each stage | Elections | Peak memory (MiB) |
|---|---|---|---|---|---|
| 1 million | 162 | 319, 212 | 10, 15 | 0 | 344 |
| 21 million | 342 | 30, 30 | 2, 4 | 0 | 717 |

## Version files

A version above 4 MiB is written once to the page cache of a temporary file. Disks pull it in chunks of 4 MiB, four at a
time, and the leader's own copy is a hard link to it. If that write fails or hangs, the snapshot goes to memory. Files
are written back in steps of 8 MiB. Three copies on one device, with a fourth process that syncs a small file:

| | Commit (s) | Snapshot (s) | Added memory: leader, disk (MiB) | Longest other fsync (ms) |
|---|---|---|---|---|
| 500 MB, 0.2.0 | 5.0 | 1.0 | 1,430, 955 | 180 |
| 500 MB, pulled | 1.5 | 0.2 | 36, 21 | 54 |
| 2.5 GB, pulled, first two commits, before page reuse | 14.9 | 8.9 | 40, 17 | 19 |

Dropping written pages from the cache cut a disk's CPU time for 2.5 GB from 11.5 to 4.0 s, because the kernel then
reuses them. The snapshot has the same problem. Copying 240 MiB every 3 s took:

| Destination | ms |
|---|---|
| New memory | 578 to 790 |
| A new file | 227 to 929 |
| A new file, after dropping the previous file's pages | 104 to 242 |
| A new file, dropping those pages at the same pace (chosen) | 90 |
| The same file again, which could then not become the local copy | 32 to 47 |
| A buffer that stays in memory | 17 to 27 |

A failed write-back is reported only once, so a retry that synced the snapshot's file again would acknowledge a copy that
is not durable. A retry writes a new file instead.

### Small versions did not get cheaper

A version of 200 KB travels in the request, on a link that stays open. CPU time for three copies, summed over the
processes, in three alternating runs: 5.6, 5.2 and 4.1 ms in 0.2.0, and now 5.9, 5.8 and 6.5 ms (on tmpfs 4.7, 4.3 and 3.3
against 3.6, 4.4 and 3.8). 0.2.0 overwrote an obsolete file, which corrupts hard-link backups, and disks did not verify
what they wrote. One copy now spends 0.65 ms creating the inode, 0.24 deleting the old one, 0.2 hashing, 0.13 writing and
0.47 in three syncs. Writing everything before the first sync saved 0.1 ms, and skipping the rename little more; neither
is worth a torn file under a final name. Only fewer commits, or a log in place of files, would gain much.

### Hard-link backups

The record log starts a new segment when the current one has a second link. Otherwise a restored backup would hold blocks
of terms that it goes on to reuse. A backup of a suspended run, taken with `cp -al`, resumed to the end and passed the
audit after the original had trained on. Only the monitor's log and the TensorBoard file had grown in it.

## The transport of 0.1.0 and 0.2.0, which links replaced

### Telling a stopped peer from a partition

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

### Simultaneous dials

Closing one of the two connections by a tie-break loses or reorders the messages already written to it. Both stay open
instead, and each side sends on the one it authenticated first. The cost is one extra socket in a rare case.

### Cost per message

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

## The cost of a message, against its roofline

**Problem.** At 8,000 microbatches a second on 4 x 20 one-core machines, a worker sends and receives about 200 messages
of 131 kB, 100 of 53 kB and a few hundred small ones a second. The guess was that framing and the TLS wrapper waste
much of that core. They do not.

`perf` on followers of a 3 x 3 job with TLS and etcd, on two busy cores: kernels of the passes 58%, the interpreter 19%
(protocol, back end and links together), Linux 8%, OpenSSL 6%, libc 5%, uvloop 1%. A leader had 5 points more in the
interpreter, and under 1% in the system calls of its disk and of etcd together, so commits and store threads were left as
they were. `py-spy` was misleading there: it charges a descheduled process to its last system call.

`python -m benchmarks.link_cost` sends and receives with cold caches. One message of 131 kB with TLS took 228 us for both
ends: 80 in OpenSSL, 44 in Linux, 30 in copies and about 45 in the interpreter. AES-GCM, the system calls and one copy
would take about 135. At the rates above the difference is about 3% of a core. Over a TUN device with an MTU of 60,000,
such a message is one `write`, 3 packets and 1.1 to 1.5 acknowledgements, under BBR and CUBIC alike.

Each lever alone, alternating five times in one process on a busy machine; medians in us:

| Lever | Payload | Plain | TLS | Kept |
|---|---|---|---|---|
| Write slices of 256 KiB instead of 1 MiB | 42 MB | 27,900 to 20,900 | 88,900 to 78,800 (the ranges overlap) | Yes, four in each iteration of the loop |
| Raw payloads from 16 KiB instead of 64 KiB | 53 kB | 79 to 65 | 150 to 171 | No: the frame becomes a TLS record of its own |
| Raw payloads only from 256 KiB | 131 kB | 93 to 80 | 308 to 289 | No: 0.4% of a core, and a frame that spans reads is copied once more |
| A read buffer of 4 KiB, so that payloads are read in place | 131 kB | 89 to 91 | 305 to 308 | No |
| Bypass the Python methods of `ssl.SSLObject` | 131 kB | | 303 to 302 | No |

In memory, encrypting and decrypting 131 kB took 119 to 124 us with `ssl` (OpenSSL 3.0), 112 to 115 with pyOpenSSL, and 62
to 64 as 16 KiB records through `cryptography`'s AES-GCM, which uses VAES. A record layer of our own would thus save 1.5%
of a core, which does not pay for owning cryptographic code.

What can be removed is writes. In a contended 3 x 8 job, a middle follower made 27 to 55 a second for routing tables and
about 22 for heartbeats, each with a TCP acknowledgement. An idle link now sends a heartbeat every third tick instead of
every second. Five ticks remain, which still covers two retransmissions.

## The safetensors library

Three tensors of 80 MB with safetensors 0.8.0, the second of two rounds:

| | CPU (ms) | Longest hold of the GIL (ms) | Added memory (MiB) |
|---|---|---|---|
| Our parts to a file; `save_file` | 88; 89 | 7; 9 | 0; 0 |
| `save`, to memory | 391 | 338 | 457 |
| Our views of a received file; `load` | 0; 178 | 1; 355 | 0; 229 |

`load` also fails on bfloat16, and `save_file` writes a transposed array in its memory order without an error. A version
of 256 kB takes 166 us with `save` and 53 with our encoder. Checkpoints are now read with the library. Version files keep
our encoder and decoder, because a snapshot must fall back to memory and reuse cached pages as it is written. Checkpoints
are written with that encoder too: their stored stage hashes are defined by its bytes, and it lets them be hashed and
written back in one pass.
