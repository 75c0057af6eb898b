# The lag-free step of a small stage

**Problem.** The 24 x 1 headline job took 28 s without lag, which is 5.3 ms a step. The target was 20 s.

Unless stated, figures are from 32 quiet vCPUs of an AMD EPYC (Zen 3, so AVX2), at width 32 with 1,024 frames a step. Every run passed the audit.

## Roofline and profile

A middle stage makes 34.5 million multiply-adds a step: 1.06 ms at the 65 GFLOP/s of a core whose neighbours are busy. It used 4.45 ms of
processor time, and the first stage, which sets the rate, 5.1 ms. Alone on the machine its numerics took 1.8 ms, and 2.6 to 3.0 ms beside 23 others.

| Share of a middle stage (`perf`) | |
|---|---|
| The interpreter: 1,126 Python calls and 882 built-in ones a step | 38% |
| Compiled kernels | 37% |
| Linux | 12% |
| NumPy and BLAS, mostly for whitening | 8% |

The first guess, from a Zen 5, was that the kernels were a fifth of the time. The benchmark's processor has no bfloat16 products and half the vector width.

## Each change

Jobs of 1,465 steps, which include about 0.3 s of filling and draining. Each row adds to the one above. The five variants alternated, three times each.
Other tenants took processor time during the first run of most.

| Change | ms a step | A middle stage's processor time | Held-out loss |
|---|---|---|---|
| Before | 6.81, 5.66, 5.41 | 5.16, 4.69, 4.58 | 0.454 to 0.460 |
| Whitening as compiled calls, always of low rank, with a Householder kernel for QR | 5.70, 5.40, 5.17 | 4.54, 4.46, 4.28 | 0.449 to 0.463 |
| Boundaries in blocks of 64 rows, converted inside the pass; a transposition without cross-lane shuffles | 5.01, 4.77, 4.70 | 4.07, 3.94, 3.92 | 0.450 to 0.454 |
| int16 products | 4.75, 4.74, 4.60 | 3.86, 3.90, 3.79 | 0.451 to 0.455 |
| No poll after the encoding of a sum; cached sizes in `Plan` | 4.92, 4.28, 4.25 | 3.93, 3.59, 3.49 | 0.451 to 0.462 |

**Whitening** in a loop on a Zen 5: 154 to 44 us at width 32, 763 to 238 us at width 128, and 8.3 to 1.9 ms for a matrix of 700 x 700. Tensors above
500,000 values still use BLAS, at the same speed. With gradients of full rank the results agree to 4e-7. Otherwise the basis is completed from rounding errors, before as after.
Three tests of one seed's loss then failed, and the old code failed one of them for 9 of 40 seeds. They now measure a larger effect.

**int16 products.** `vpmaddwd` and an addition make 16 multiply-adds on two ports, which float32 does on the same two. Each operand has one scale, so that no sum
overflows: 12 bits and a sign for 64 terms. A forward and a backward pass in a loop took 0.97 instead of 1.29 ms at width 32, and 9.5 instead of 17.0 ms at width 128.
At width 32, packing takes back a third of the gain. The input layer's gradient stays in float32, because one scale would erase a small feature beside a large one.
Twelve stages in one process, 3,000 steps at a delay of 20, nine seeds: 0.471 against 0.469 on the depth task, and 0.386 against 0.387 on the pendulum, with standard
errors of 0.002. Zen 2 multiplies integers at half this rate and Intel was not measured, so they keep float32.

## Retuning

Final losses of one process on 4.1M frames of the tuning seed, with a first-stage delay of 32 steps. There were 37 runs of settings, against the peers' 36, and 11 of other delays and constants of the rule.

| Frames a step | Base | Changes, each by itself |
|---|---|---|
| 1,024 | 0.243: rate 0.003, weight decay 0.2, decay over the whole job | Rate 0.0045: 0.248. Weight decay 0.4: 0.238. First beta 0.8; 0.95: 0.240; 0.315. Head width 32; 128: 0.266; 0.241. Half the head's rate: 0.254. Whitened SOAP: 0.260. A delay of 4: 0.218. |
| 1,024 | **0.232**: weight decay 0.4, first beta 0.85, 12 times the rate for the head, the default decay | The head's default rate: 0.237 |
| 1,536 | 0.268: rate 0.0045 | |
| 2,048 | 0.295: rate 0.005 | Rate 0.009: 0.307. Whitened SOAP: 0.310 to 0.334. A delay of 17; 4: 0.280; 0.264. |
| 4,096 | 0.379 to 0.400 with SOAP | |

**Wrong guess:** the peers' large steps and SOAP would help Kinetic too. A step of 2,048 frames takes 5.2 ms instead of 3.5, which saves 27% of the time for a frame, but it needs about 60% more frames.
The rule's corrections take a number of steps, not of frames. Its constants are at their optimum: a filter of 3 or 10 delays instead of 6 gave 0.280 and 0.249, and
half or twice the direct term 0.245 and 0.251. No default changed, since only this task was tried.

## Fewer turns of the protocol

A middle stage called `NodeGroup.advance` 7.2 times a step. Seconds for 3M frames, from runs in turn on a host that lost processor time to other tenants:

| Change | Seconds | Median step, ms |
|---|---|---|
| None | 12.1, 12.8 | 3.4, 3.5 |
| The pass that is queued behind the encoding of a sum runs without a turn between them | 12.0, 12.2 | 3.3, 3.3 |
| **... and a sole replica hands over its late sums every 4 steps, as followers do** (5.4 calls) | 11.0, 11.5 | 3.1, 3.2 |
| ... and backward passes always go first, to shorten the delay. Not kept. | 12.2, 11.4 | 3.2, 3.1 |

The losses were 0.314 to 0.330, in no order. Chains of under 8 stages keep prompt sums: their delay is short, and the change was not measured there.

## What failed or gained nothing

- A commit period of 2 s instead of 0.5 s: 5.46 against 5.30 ms. The store's and the disk's threads have 15% of py-spy's samples, but 5% of the processor time.
- Pinning each worker to a core: 5.46 ms.
- Prefetching 32 cache lines ahead in the gather of shuffled frames, instead of 4 rows: 91 against 81 us. Page walks are the suspect.
- LLVM turned `x * (1 / scale)` into a division in the packing loop, which cancelled the gain of int16.
- Numba removed stores to a reinterpreted view as dead code, once the function inlined another.

## What remains

The passes take 1.4 ms, against 1.06 ms for their products in float32. The rest is flat: no other function has 2% of the samples. Not tried: holding an acknowledgement
until the next gradient, which would save one of three writes a step and shorten the window; and running `Leader.advance` only after a change, instead of about 8 times a step.

A PyTorch stage that follows its head makes one forward and two backward passes, so it takes at least (5 + head) / 3 of a plain loop's time. The Conformer's 2.2 cannot
reach 1.6 without fewer synthetic passes ([pytorch-cost.md](pytorch-cost.md)).
