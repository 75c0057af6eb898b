# Hosts that all stall

## Problem

The lag verdict, standbys and handovers were tuned on one quiet machine and in the simulator, where 6 x 20 kept 92% with five busy hosts.
On 120 one-core virtual machines the same job made **420 microbatches a second without any injected lag, against 5,250 for release 0.3.1.**
It had four handovers a second and 63 active standbys. The audit was clean.

All rates here are at width 64, from single windows of 9 to 22 s. The three pools differed by a factor of two, so only rows of one pool compare.
Windows marked * included a `kinetic trace`, which costs up to a fifth and which 0.3.1 lacks. We noticed that late.

The first pool's recorded stalls, over 14 s without lag:

| Share of the processes | 50% | 25% | 10% | 3% |
|---|---|---|---|---|
| Lose more than this share of their time | 11% | 21% | 33% | 47% |
| The same in stalls of over 8 ms | 1% | 7% | 15% | 24% |
| Have a stall longer than, ms | 22 | 53 | 95 | 138 |

Short stalls come from the network, which uses the same core, so they grow with a process's traffic. Long ones come from other tenants. A host's share
lasts: its correlation is 0.84 after one second and 0.53 after twelve. Injected 4x lag measures 79%.

A handover is not cheap either. Each follower and standby opens two links, and a TLS handshake takes 5 ms of processor time at each end (OpenSSL 3.0, on a
loaded machine). With 40 followers the successor steps after 0.2 to 0.45 s, and after 1.8 s if it is slow itself. That burst made the successor slow in turn.

## The verdict, replayed on the recorded stalls

| Tolerated share, threshold | False verdicts a second in a stage of 20 | Onset of 4x lag, ms | Part of a 2 s spell covered |
|---|---|---|---|
| 37%, 8 ms (quiet hosts) | 3.5 | 30 | 98% |
| The same, with a threshold of twice the process's own harmless excursions | 1.3 | 80 | 93% |
| 50%, 32 ms | 1.3 | 120 | 94% |
| **60%, 32 ms** | 0.6 | 170 | 92% |
| The same with the process's own excursions | 0.5 | 170 | 92% |
| 60%, 64 ms | 0.2 | 330 | 85% |

Learning from each process's own history added little, so the leader sends the upper quartile of its followers' stall shares, and every process moves
between the first and the fourth row. Time in which a process is slow does not count, so lag cannot hide later lag.

## Other changes

| Change | Reason |
|---|---|
| A slow leader waits 10 ms for each follower beyond eight, and a retired standby ten times that | The cost above. Without the wait it also chose replicas whose verdict had not arrived yet. |
| The wait doubles for each further leader in a row that is slow within 8 F | At width 256 the leader's own traffic made every leader slow: 26 handovers in 27 s. |
| Up to half of a large stage is bypassed without standbys if the rest has time | The replicas were 30% busy, and the standbys' hosts stalled as often. |
| A *noisy* host, with far more long stalls than the stage's others, loses its roles and batches | A leader and five relays that each stall 15% of the time are all running only 38% of it. |
| A term's first commit does not set the commit period | It took 0.5 to 1 s among the handshakes, so the next came 4 s later. |

## Results

| Pool, microbatches a step | Variant | No lag | Five hosts 4 to 16x slow | One stage always slow | Slow stage moves every 2 s |
|---|---|---|---|---|---|
| First, 160 | Release 0.3.1 | 5,250 | 1,940 | | |
| | Before* | 420 | 380 | | 170 |
| | Before, no standbys* | 1,500 | 1,610 | | |
| | No verdict, no standbys* | 3,730 | 1,010 | | 1,390 |
| Second, 160 | Release 0.3.1 | 5,170 | 1,450 | 0 in its first 11 s | |
| | First draft* (two runs, the second still starting) | 2,680; 1,290 | 1,750; 1,880 | 3,070 | 1,240 |
| | The same, no standbys* | 4,420 | 2,680 | | 1,120 |
| | The same, noisy hosts keep their batches* | 2,230 | 1,720 | 3,370 | |
| | The same with longer waits before handovers* | 3,700 | 2,910 | | 420 |
| | The same with a window of 8 steps* | 4,140 | 3,290 | 3,250 | |
| Second, 320 | First draft* | 4,240 | 4,060 | 3,770 | |
| Third, 320 | Release 0.3.1 | 10,980; 10,410; 10,310 | 2,600 | | |
| | Second draft* (three variants of timers) | 7,580; 7,940; 8,160 | 7,470; 3,430; 5,490 | | |
| | Third draft, which marks a host noisy at an excess of 0.12 | 7,570; 6,880 | | | |
| | The same* (three variants, the last still starting) | 6,040; 6,560; 5,230 | | | |
| | The same without noisy hosts | 8,040 | | | |
| | No verdict, no rerouting, no standbys | 9,200; 7,480 without whitening | | | |

The final code is the third draft with an excess of 0.2, since marking cost time on the quieter pool. It has not run on separate machines.

## What failed

- **Retransmission timeouts.** Late batches had waited 200 to 600 ms for input, so we lowered `TCP_RTO_MIN_US` to 20 ms. The rate did not change, and nine in ten
  retransmissions were spurious with or without it: packets were late, not lost.
- **Ranking hosts by all their stalls** marked the leader and the relays, for their own traffic. They lost their batches, became quiet, and got them back.
- **Cheaper certificates.** In memory, a handshake took 4.4 ms at each end, 3.9 with one self-signed certificate, and 3.7 with Ed25519.
- **No batches for the leader:** 7,270 against 7,570.
- **Shares by capacity alone, or scaled by the stall share; keeping idle links open; a 16 ms watch timer:** all within the noise of 8,000.

## Open

- Without lag, 6 x 20 stayed about a quarter slower than 0.3.1, also with every lag mechanism off. [Passes that measured about 0 s](time-48-stages.md#what-was-tried) probably caused that: after their fix, and with larger batches, it is faster than 0.3.1. Every figure above has that fault.
- The bursts of handshakes, and the 35 handovers of a job's first 15 s, are the subject of [connection-pool.md](connection-pool.md).
