# Learning more from each large step

**Problem.** Many replicas mean large steps, where the rule falls further behind backpropagation. The depth benchmark also needed
a tuned head. Figures are final held-out losses from `benchmarks.quality.run`, one seed each; a percentage in brackets is a rise
during the run.

## The head and the ramp

12 stages of width 32, 4,000 steps of 1,024 rows, a rate of 0.003, and a delay of 20 steps at the first stage:

| Change | Depth | Pendulum | Processor seconds |
|---|---|---|---|
| None | 0.366 | 0.397 | 74 |
| The bias's ramp lasts 200 steps, not 1,500 | 0.356 | 0.389 | 72 |
| ... and the head's rate is 0.024, not 0.01 | 0.341 | 0.364 | 72 |
| **... and its hidden width is 64, not 32** | **0.321** | **0.340** | 79 |
| ... or 96 | 0.318 | 0.328 | 87 |
| With 64: betas (0.9, 0.99); (0.95, 0.99) | 0.327; 0.327 | 0.328; 0.377 (21%) | |
| With 64: 0.3 of the direct term; none | 0.333; 0.343 | 0.347; 0.353 | |
| With (0.9, 0.99): twice the direct term; four times | 0.320; 0.383 | 0.338; 0.440 | |
| With (0.9, 0.99): a filter of at least 50 steps, not 150 | 0.329 | 0.357 (14%) | |

The short ramp made a PyTorch U-Net 7% worse, so stages that ignore their head at first keep 1,500 steps. The limit on the
head's rate was measured only for small heads, so it is `1.6 / sqrt(parameters)`, and stays at 0.01 from 25,600 parameters on.

## SOAP: not adopted at first

[learning-soap.md](learning-soap.md) reverses this decision. SOAP is AdamW in the eigenbases of each matrix's gradient covariances. It adds 0.18 ms to
a step at width 32, and 0.45 ms at width 64, on the leader, which every follower waits for. The same runs, with betas (0.9, 0.99):

| Optimizer | Depth | Pendulum | Processor seconds |
|---|---|---|---|
| AdamW, at rates of 0.003; 0.008 | 0.327; 0.323 | 0.328; 0.384 | 79 to 84 |
| SOAP for the stage | 0.311 | 0.363 (103%) | 87 |
| ... with 0.3 of the direct term | 0.334 | 0.525 (90%) | 87 |
| SOAP for the head | 0.347 | 0.329 | 89 |
| SOAP for both, at 0.003; 0.008 | 0.315; 0.305 | 0.248; 0.294 | 93 to 106 |
| ... with 0.3 of the direct term; three times | 0.320; 0.302 | 0.253; 0.317 | |
| Backpropagation at 0.008: AdamW; SOAP | 0.298; 0.256 | 0.272; 0.188 | 42; 52 |

With delays of about 90 steps and half of each step on the previous weights, SOAP for both with three times the direct term
reached 0.346 against AdamW's 0.386 on the teacher task (4,096 rows), and 1.247 against 1.225 on a harder teacher (8,192 rows).
Full-weight corrections with AdamW reached 0.340 and 1.117 there. SOAP with full-weight corrections was not run.

So under the rule SOAP gains a quarter on pendulum, about repays its time on depth, and loses on the hardest task. Its best direct
term differs tenfold between tasks, and one combination doubled the loss in mid-run. That is not safe as a default. It helps
backpropagation more, 14 to 31% above, so **a comparison with backpropagation under AdamW understates what one process can do.**

## The custom matrix product stays

Processor time of a whole cycle in µs for each row and stage, float32, on a busy Zen 5 core; the kernel, then OpenBLAS:

| Rows | Width 32 | Width 64 |
|---|---|---|
| 256 | 1.71, 1.65 | 4.19, 4.32 |
| 512 | 1.52, 1.51 | 3.73, 3.98 |
| 1,024 | 1.23, 1.64 | 3.62, 3.96 |

In float32 it gains 10% only at the depth benchmark's size. It stays because it also multiplies in bfloat16, which NumPy cannot.
The AVX2 tile saved 17 to 22% at width 32 when its code ran on a newer processor, but nothing in one pair of whole runs on Zen 3.
