# 1068: a first beta of 0.95 oscillated (open for the user's optimizer)

**Found by** the tuning of the benchmarks. **Symptom.** With the settings of 24 x 1 and a first beta of 0.95, one process ended at 0.260, against 0.211 at 0.85.
Chains of 4 to 24 stages with smaller steps and up to 2,000 steps did not show it.

**Cause.** Momentum delays each step, by 20 steps at 0.95. The look-ahead of 2 steps beside a head was chosen for 0.9.

**Fix.** Above 0.9, that look-ahead grows with `1 / (1 - beta)`, up to three times. Momentum attenuates fast oscillations by the same factor. Heads keep theirs, since their beta is 0.9.

Final losses in one process at a first beta of 0.95, for each seed:

| Task | Before | After |
|---|---|---|
| 24 x 1, a lead of 20 | 0.260, 0.298 | 0.208, 0.208 |
| Pendulum, 8 stages, held out | 0.444, 0.465, 0.461 | 0.434, 0.436, 0.440 |
| Teacher, 8 stages, held out | 0.659, 0.675, 0.678 | 0.667, 0.670, 0.676 |
| 16 stages with SOAP, a lead of 32 | 0.473 | 0.472 |

`lookahead_steps = 6`, which also applies to the heads, gave 0.210 on the first task. On a regression of 4 stages at a low rate, 4 and 8 raised the loss by 14 and 38%.

**Test.** `test_default_lookahead_grows_with_the_delay_of_the_momentum`. The oscillation takes minutes to show, so no test repeats it. The losses were not measured on workers.

**Cost.** None up to a first beta of 0.9.

**What remains.** The betas of `Pipeline.create_optimizer` are not read. An independent check used `torch.optim.AdamW` on the pendulum, in one process with a lead of 20 and two seeds:

| Chain | First beta 0.95 | 0.9 | Backpropagation at 0.95 | At 0.9 |
|---|---|---|---|---|
| 8 stages, 1,200 steps at 0.003, a tapered lead | 1.11, 1.04 | 0.76, 0.87 | 0.70, 0.74 | 0.69, 0.67 |
| 4 stages, 600 steps at 0.01 | 1.55, 1.38 | 1.27, 1.28 | 1.06, 1.04 | 1.02, 1.02 |
| 4 stages, 600 steps at 0.003 | 1.69, 1.69 | 1.68, 1.65 | 1.28, 1.26 | 1.25, 1.21 |

**Failed attempt.** The same longer look-ahead gave 1.01 and 1.06 in the first row. `tests/known_bugs/test_high_momentum.py` is the expected failure.
