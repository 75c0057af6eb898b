# The drift monitor

**Problem.** Divergence occurs with staleness far inside K, so the staleness limit cannot catch it.

**What is damped.** The learning rate, not the bias. Without the bias the depth task settles at 0.55 instead of 0.41,
so cutting the bias would itself raise the loss and keep the alarm on. (This was reasoned, not run.)

**First version.** It paused after four responses in a row with the loss 10% above its recent best, at any stage. It
paused three runs that were not diverging:

- Depth task, 48 stages, delay jumping to 2,000. During the gap the bias decays, the stages follow their heads, and the
  loss rises by 14%. The last stage, which has no feedback to wait for, used up its three pauses in 600 steps.
- Two of the held-back pendulum runs, whose loss swings by 10% at that learning rate even under backpropagation.

With 2,048 rows a step, the same gap raised the loss by 12 to 17%; that result prompted the change, before those three
runs had ended.

**Second version.** Damping and reporting are unchanged. A pause needs 2.5 times the margin and a loss that is not
falling, and the last stage never pauses.

**Runs made to diverge** (`benchmarks/quality/faults.py`; 12 stages, delay 300, 10,000 steps, one seed):

| Fault | Task | First report | Held-out loss then, over its best | 20% above best without the monitor | Pause |
|---|---|---|---|---|---|
| dead_units | depth | step 5,936, activation scale | +13% | 6,000 | 6,848 |
| large_bias | depth | 2,928, real loss | +13% | 3,300 | 5,344 |
| large_bias | speech | 1,872, real loss | +12% | 2,600 | 4,288 |
| rising_rate | depth | 4,064, real loss | +16% | 4,500 | 8,608 |
| rising_rate | speech | 4,624, real loss | +19% | 4,700 | 8,592 |

`dead_units` did not diverge on speech, and the monitor stayed silent. The first report came from the last stage in
three of the five runs, since it sees the loss without delay. Agreement and the bias's size never reported first.
Damping slowed every divergence but cured none, since the faults persist. With real processes (3 stages x 2 replicas,
a learning rate rising to 0.3), the first version paused every stage and `kinetic status` gave the reasons.

**Healthy runs.** The three runs that the first version paused were repeated with the second, and finished without a
pause (0.279, 0.411 and 0.425). The other runs were not repeated: the second version pauses only where the first does.
