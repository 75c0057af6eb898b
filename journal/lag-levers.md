# Levers on the time to target under moving lag

**Problem.** 24 x 1 needed 44 s without lag and 99 s under moving lag, at 22% of its roofline. It now needs 29 s and 85 s. Of the
levers below only the compiled pass was kept. Retuning and changes to the learning rule contribute too, and were not timed separately.

Figures are single runs of the depth task at width 32 on 32 Zen 3 vCPUs, with the tuning shards. Repeats differed by up to 4% in
rate and loss. The loss falls with about the 0.4th power of the frames, so **3% of loss costs 8% of time**.

## The compiled pass

A pass made about 70 kernel calls from Python. It is now one call that works in chunks of 64 rows. To keep the arithmetic in one place,
Numba compiles the source that large stages interpret with BLAS. A second, fused implementation was the alternative.

| Measurement | Before | After |
|---|---|---|
| 24 x 1 without lag: thousand frames/s, loss on 3M frames | 211, 0.354 | 256, 0.351 |
| Forward and backward pass of 1,024 rows in a hot loop on Zen 4 | 0.86 and 0.39 ms | 0.74 and 0.37 ms |
| Forward pass of 512 rows at width 2,048 | 1.06 s | 1.06 s |
| Compiling the kernels on a busy core | About 10 s | 18 s |

**Wrong guess:** we expected 2x, because rows of 4 KiB alias in the first cache. The products were already near the rate of a core whose
other hardware thread is busy. In a profile of a whole 4 x 1 run, Python now takes 42%, the kernels 35% and the operating system 11%.

## The window's policy limits the rate under lag

| Change, 3M frames | No lag: thousand frames/s, loss | Signals |
|---|---|---|
| None | 256, 0.356 | 119, 0.393; 117, 0.398 |
| The pass releases the interpreter lock | 260, 0.358 | 123, 0.395 |
| Each worker is pinned to a core | 260, 0.361 | |
| A window of 2 | 244, 0.350 | |
| A slow stage commits less often; all commit every 2 s | | 120, 0.392; 125, 0.392 |
| Passes and steps of 2,048 rows, on 4M frames | 314, 0.363 | 145, 0.382 |
| The same with 4,096 rows, on 5M frames | 356, 0.399 | 164, 0.413, on a busy host |

A fluid model of the window explains it. With stages of 230 steps a second, it gives 128, 135 and 147 when the lagging one makes 57, 80
and 110. A recovered stage is no faster than the others, so each drain passes the lost time upstream. We therefore did not build
deferred weight gradients or passes over several waiting batches: 15% at the lagging stage is 2% for the chain.

| Policy, 5.5M frames, signals | Thousand frames/s, loss |
|---|---|
| The sender waits for the drain (kept) | 128, 0.292; 130, 0.303 |
| It continues at a quarter, half, three quarters of the receiver's rate | 127, 0.307; 146, 0.316; 165, 0.348 |
| A: the lagging stage defers its true backward passes (140 forward passes a second instead of 73) | 154, 0.305; 146, 0.314 |
| A with a quarter of the commits; A with 3 backward passes for each forward pass afterwards | 150, 0.306; 143, 0.303 |
| B: a lagging stage and its batches ignore windows, with fewer commits | 164, 0.311 |
| A and B; with both of A's variants | 165, 0.310; 178, 0.306 |

**We landed A and B, limited to 2 F of a lag, and had to revert them** (383bebb has the code). They had been tried only under signals.

| Three seeds, reporting shards | With them: rate, loss (frames) | Without |
|---|---|---|
| Signals | 168, 0.232 (12M) | 137, 0.225 (11.5M) |
| Contention | 204, **0.274** (11M) | 148, 0.229 (10.5M) |

The likely cause: a contended stage that only runs forward passes nearly keeps up, so there is no backlog to start interim gradients
(their count fell by 40%), and the earlier stages get no gradient at all. Sending interim gradients while deferring is untried.

## 6 x 4

Under moving lag by signals, with handovers that repeat no pass: 344,000 frames a second; 304,000 with a drain at half rate; 252,000
with an immediate handover to a guest. Before the compiled pass, a stage that was always slow kept 93% of the lag-free rate; that was not repeated.

## Tuning

In one process, with seed 10. Each row gives the best final loss.

| System, runs | Frames | Loss | Settings |
|---|---|---|---|
| Kinetic at a delay of 36 steps, 16 | 6.1M | 0.234, against 0.241 | Rate 0.003, weight decay 0.2, decay over the whole job |
| Synchronous in steps of 16,384 with that decay, 4 | 15M | 0.225, against 0.221 | The earlier settings stay |
| `backprop` with SOAP, 5 | 8.2M | 0.241 | Steps of 16,384, rate 0.02 |
| `delayed` with AdamW, 8; with SOAP, 3 | 10.6M; 8.2M | 0.234; 0.219 | Steps of 8,192, rate 0.014 |
| One process with 6 stages, 4 | 5M | 0.281 | Rate 0.005, weight decay 0.2 |

On workers with K = 2, `delayed` ended at 0.314 instead of 0.219. The harness's `tapered:1` delays only the first stage, so this peer is
not tuned for its real delays, and may do much better.
