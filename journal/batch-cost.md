# What a batch costs a worker

**Problem.** In the main job, messages and the protocol took 33% of a core, and computing 26% ([time-48-stages.md](time-48-stages.md)).
**Result.** Little of that could be removed. Most of it is proportional to the bytes of a batch, and 97% of a boundary's bytes are its values.

All runs had the main job's settings, mutual TLS and etcd, as processes on five cores of a busy AMD EPYC, and no tunnel. They are probes without an audit.
Equal runs differ by up to 30% in processor time, so we compare a time with that of the passes in the same run.

## A follower of a middle stage

| For each batch, at 4 x 10 and 11 batches a second | kB | Messages |
|---|---|---|
| Forward: 262 of activations, 8 of scales, 8 of labels, and repeats | 286 | 1.03 |
| Backward: 131 and 8 of scales | 138 | 0.99 |
| Sums, at two batches a replica and step | 48 | 1.00 |
| Weights, as a relay | 18 | 0.33 |
| Acknowledgements; receipts | 0 | 0.92; 0.21 |
| By time, for each second: tables 20, heartbeats 19, echoes 16, reports 7 | 0.5 | 5.5 |

That is 11 writes, 10 reads, 5.6 turns and 5 wake-ups. A small stage hands no batch to another thread.

| Share of its 7.7 to 8.6 ms a batch, at 3 x 5 and 45 batches a second (`perf`) | % |
|---|---|
| Compiled kernels | 55 |
| The interpreter; no function of the protocol has 2% | 21 |
| Linux | 8 |
| AES-GCM | 5 |
| Copies: OpenSSL's memory buffers 2.2, its records 1.2, ours 0.6 | 4 |

A worker of a job without batches uses 6% of a core, and 3% with a watch timer of 50 ms instead of 4.

## Kept

| Change | Old | New |
|---|---|---|
| Compiled lookups and argmax in the teacher, with identical frames: us for 2,048 in a loop | 785, 555, 588 | 556, 340, 309 |
| ... the first stage's passes over a middle stage's, at 3 x 4 | 1.34, 1.31, 1.35 | 1.28, 1.25, 1.27 |
| A rest of under half a slice joins the last slice: large writes for a batch and its gradient | 3 | 2 |
| ... time outside the passes over that in them, in simultaneous jobs. No gain on loopback; a tunnel should carry one packet less. | 0.61, 0.64, 0.66 | 0.61, 0.65, 0.66 |

[Bug 856](bugs/856-ledger-growth.md) has the cost that grew with a job's length.

## Not kept

| Change | Time outside the passes over that in them: without; with | |
|---|---|---|
| A watch timer of 50 ms | 0.64, 0.68, 0.69; 0.64, 0.65, 0.64 | At most 3% of a busy worker, and stalls are found later |
| Bypass the Python methods of `ssl.SSLObject` | 0.62, 0.65, 0.62; 0.63, 0.62, 0.65 | No gain |
| A read buffer of 16 KiB, so that payloads are decrypted in place | 0.63, 0.67, 0.65; 0.65, 0.66, 0.69 | No gain |

### Narrower activations

| Bits | kB that a follower sends for a batch | Held-out loss: teacher, 12,000 x 1,024 frames | Pendulum, 8,000 x 256 |
|---|---|---|---|
| 16 | 449 | 0.1712 | 0.316 |
| 12 | 385 | 0.1704 | 0.306 |
| 8 | Not run | 0.1729 | 0.312 |

The losses are of 48 stages of width 32 in one process, with a first-stage delay of 50 steps and one seed. They show no harm, but they are too high to show it:
8 bits turn a loss of 0.070 into 0.099 ([learning-precision.md](learning-precision.md)). 12 bits took the ratio above from 0.52, 0.52 and 0.59 to 0.47, 0.54 and 0.54.
They also round a small branch output with an error of 16%, where `test_default_wire_type_keeps_branch_outputs_that_are_far_smaller_than_the_residual_stream` allows 5%.
The format therefore stays at 16 bits. A run to a loss near 0.05 could justify 12, which would save 14% of the bytes.

## Handshakes

A handshake takes 6 to 10 ms for both ends together. About 70% of that is the host's preference for P-384 ([connection-pool.md](connection-pool.md)). A cheaper group is a weaker one,
and would override the operator's policy, so it is left alone. Trusting the job's one certificate instead of its authority halves the chain, and took 9.9, 10.7 and 10.6 ms to 8.7, 9.0 and 7.6.
It would refuse credentials with a certificate for each machine, and was not adopted.

We counted the dials instead, at 4 x 20 with a stage that is stopped for 83% of the time, and another every 3 s. Of 5,300 in 120 s, 515 were abandoned because their link
closed during the handshake, and the pool's bound of 48 closed 670 connections. The pool now keeps the former, and holds 128.

| One run each, of 80 s | Dials | That replace a closed connection | Abandoned | Closed by the bound |
|---|---|---|---|---|
| Before | 2,601 | 837 | 268 | 378 |
| After | 3,344 | 107 | 0 | 0 |

**The total did not fall.** Most dials of so short a run are first contacts, and the higher bound lets `prepare_links` make more of them in advance. The five cores were saturated,
and 19 workers restarted in the first run, which adds to its replacements. Three more pairs overlapped with another job by mistake, and were discarded. So a gain in goodput is not shown.
An idle connection that has carried batches keeps its TLS buffers, which we estimate at 0.7 MB at each end.
