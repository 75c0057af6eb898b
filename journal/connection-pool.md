# Handovers without handshakes

## Problem

On 6 x 20 one-core machines a handover took 0.2 to 0.45 s, because each of 40 followers and standbys dialed the successor, and a TLS handshake
took 4.4 ms of processor time at each end ([noisy-hosts.md](noisy-hosts.md)). Waits in the handover hid that cost, and cost as much again.

## Options

| Option | Result |
|---|---|
| TLS 1.3 session resumption | Rejected. In memory, 4.9 to 5.3 ms at each end against 5.7. It keeps the key exchange, which is most of the cost, and a ticket needs an earlier contact too. |
| No client certificate | 4.7 ms at the acceptor. Measured only to find the cost. |
| Another key exchange | Not adopted. This host's OpenSSL configuration prefers P-384, which OpenSSL 3.0 computes slowly: 5.5 ms, against 1.7 with P-256 and 1.5 with X25519. Naming a group would override the operator's policy, and on later versions of OpenSSL exclude the post-quantum ones. So all figures here are for hosts with slow handshakes. |
| All links of two processes on one connection | Not built. A sync would wait behind weights unless payloads were interleaved, each link would need its own window, and the first contact would still cost a handshake. |
| **A connection carries one link after another** | Chosen. Order, flow control and the failure detector stay those of one connection. |

A link is now the part of a connection between a start marker and two end markers. The dialer keeps up to 48 connections without a link, for five minutes.
They have TCP's keepalive instead of heartbeats. It may start the next link before the peer's end marker has arrived, since a follower replaces its
subscription to the same relay at every term. A link that closes in the middle of a large message still resets its connection.

Only the protocol's links use the pool. A pooled connection may be dead unnoticed, and the protocol repeats any link, whereas a transfer's caller takes a
failed dial as evidence about the peer. Both ends check the epoch again at each start marker.

The pool helps only from the second contact. So a stage of at least 8 replicas has *candidates*: two replicas, one of which usually leads, and a standby.
Its followers dial them at random times within 4 F.

## Measurements

2 x 20 real processes with etcd and TLS on four cores, without standbys, and a scripted verdict on the leader. One run each, medians of 8 handovers, in ms from the decision:

| | Last join | First step (range) | Third step | Successor's processor time until then | Its handshakes | The job's |
|---|---|---|---|---|---|---|
| Before | 243 | 321 (275 to 371) | 356 | 172 | 24 | 42 |
| Pool and candidates | 52 | 81 (46 to 94) | 107 | 27 | 0 | 1 |

With 40 followers and a whole slow stage, the four cores were saturated: the first step came after 178 to 536 ms, with 0 to 13 handshakes at the successor.
The first of those 8 handovers took 835 ms and 38 handshakes; we did not find out why that successor had no connections. A process had 53 sockets at the median, and 198 at most.

Four cores cannot show the latency of 80 machines. So we charged the one-core processes of `tests/simulation/busy_hosts.py` 4.4 ms for each dial, and modelled the pool.
4 x 20 with a 4x slow stage that moves every 2 s; each stage is slow once, so the pool starts cold. The goodput within a spell settles at about 70%.

| Each row adds to the previous one | Goodput, by seed | Handshakes |
|---|---|---|
| A handshake for every link | 46% | 2,134 |
| Pool and candidates | 52% | 1,652 |
| Senders keep their ready links when the ring shifts | 54, 53% | 894, 846 |
| No wait for a candidate; relays keep early subscriptions; no table from a leader that is about to resign | 60, 60, 66% | 790 to 819 |
| The same with free handshakes | 66% | |

On later code, which had other changes too, the first seed gave 58%, and 52% with the stall limits of noisy hosts. **The target of 78% is not met here.**

- **A shorter wait alone gained nothing** (54, 53%). The slow leader first sent a table, the standbys' new relays dialed it, and with those handshakes the new term began up to 280 ms after the decision.
- **An activation has more handshakes than a handover.** Half came from senders that dialed the first two receivers of a ring which every change of the members shifts.
  The rest are the links that the new tables need, about three for each process. The pool keeps them for the next spell.
- **A follower often has its first sync before its relay.** The relay refused the subscription, and the follower waited for a tick and a further sync.
- The stable ring in stages of 4 replicas lowered a test's goodput to 58 and 60%, where it demands more than 60%, and had no measured gain there. It applies from 8 replicas on.

## A job's start

In the logs of 6 x 20 machines, most handovers fell into the first 60 steps, while workers were still joining, which took 6 to 15 s. Each join shifts the tables, and so
causes dials. The logs do not say which test called the leaders slow. An elected leader of a large stage now keeps its term for 2 F after each join in its first 8 F.
A fixed 5 or 6 F was tried first, and kept a noisy leader for too long in a job whose workers all start at once.

Those handovers had a later cost. In a trace with five busy hosts, a stage made one step in 2 s under a leader that was 16 times slower and never handed over. Its four predecessors had
each been slow within 8 F, so it waited 7 F in case its role was the cause. That backoff now ends at a slowdown of 3.5. Seconds of goodput lost in a simulated spell of 1.2 s, with the limits of noisy hosts:

| | Four spells at 16x | Two at 5x |
|---|---|---|
| Before | 0.35, 0.77, 0.82, 0.77 | 0.13, 0.14 |
| No backoff above 3.5, and a timer instead of the next tick | 0.35, 0.37, 0.34, 0.31 | 0.16, 0.12 |
| A wait of 64 instead of 256 ms for the other replicas' verdicts | 0.22, 0.22, 0.22, 0.29 | 0.18, 0.14 |

The shorter wait changed the goodput under a moving slow stage from 53 to 52%. The simulator's verdicts arrive closer together than real ones.
With 16 ms, a slow stage went to one of its own replicas first, and only then to a standby.

## Elections

The longest gap in steps, in seconds, in the simulator with F = 1.5 s. The first two rows have eight faults and free handshakes, and the others six faults and the model above.

| | Killed | Silent |
|---|---|---|
| 3 x 2 | 0.06 to 0.18 | 0.96 to 1.14 |
| 3 x 8 | 0.06 to 0.11 | 0.98 to 1.02 |
| 3 x 20 | 0.13 to 0.19 | 1.08 to 1.19 |
| 3 x 20, if a candidate starts a quarter of a tick earlier, on a timer (not kept) | 0.09 to 0.25 | 1.03 to 1.16 |

2 x 10 real processes on four saturated cores had gaps of 0.18 to 0.67 s after four kills, and 0.20 to 0.58 s with the candidate's lead.
A silent leader costs 0.4 s of silence and a probe of 0.5 s. Shortening either would depose leaders that are only descheduled, so **1 s is missed by up to 0.2 s.**

## A leaving sole replica

It starts no work after SIGTERM, so an update that its last pass had accumulated was never sent, and the step waited until its links closed. It now returns its unfinished
batches once the table gives it none. The longest gap in 16 simulated departures fell from 1.89 to 0.23 s; eight had been above 0.6 s.
