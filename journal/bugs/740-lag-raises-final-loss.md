# 740: lag raises the final loss of 24 x 1 (open)

**Found by** the benchmark, on new seeds. **Symptom.** Moving lag raises the final held-out loss by 5 to 7%. The aim is 2%.

**Cause.** Lag raises the first stage's lead from about 20 steps towards its limit of 51, and the loss rises with the delay. In one process, without shedding or standbys, the benchmark's settings end at
0.203, 0.209 and 0.229 for delays of 8, 20 and 51, and at 0.219 for one that moves between 10 and 51. That is the observed 5%.

**Attempts,** each with one seed in one process. None is adopted, since none reaches the aim.

| Change | Delay 20 | Delay 51 |
|---|---|---|
| None | 0.209 | 0.229 |
| A filter of 3 delays; of 10 | | 0.246; 0.240 |
| A ramp of the bias of 3 delays | | 0.228 |
| 0.4 times the direct term; twice | | 0.238; 0.224 |
| `LEAD_STEPS` of 40; infinite | | 0.222; 0.231 |
| The rate, but not the weight decay, over `sqrt(1 + lead / 15)` | 0.205 | 0.218 |
| [Rates that rise along the chain](../deep-chains.md), with a rate of 0.007 and a weight decay of 0.15 | 0.201 | 0.216 |
| Heads of two blocks, at about 40% more processor time | | 0.199 |

The two changes of the rate lower both losses, and the delay's cost from 10% to 7 or 8%. They were not run on workers, at long leads or through outages.

**The rate over `sqrt(1 + lead / 15)`, with three new seeds.** These are mean losses in one process. A tapered delay falls from the first stage to the last. The two held-out tasks have 8 stages,
4,000 steps and default settings.

| Task | Delay | Without | With | Change |
|---|---|---|---|---|
| 24 x 1 | 20, tapered | 0.2073 | 0.2035 | -2% |
| 24 x 1 | 51, tapered | 0.2240 | 0.2177 | -3% |
| Pendulum | 8, tapered | 0.405 | 0.403 | 0% |
| Pendulum | 51, tapered | 0.449 | 0.449 | 0% |
| Pendulum | 200 | 0.538 | 0.652 | 21% |
| Teacher | 8, tapered | 0.666 | 0.669 | 0% |
| Teacher | 51, tapered | 0.691 | 0.731 | 6% |
| Teacher | 200 | 0.777 | 0.894 | 15% |

It is rejected. The delay's cost on 24 x 1 only falls from 8% to 7%, and long leads lose far more, as in an outage. **Wrong guess:** that a long lead harms mainly by too high a rate.
Bug 821's test rises from 1.23 to 1.36 times backpropagation's loss. In bug 45's test, lag costs 31% instead of 37%, but only because both losses rise, by 8 and 13%.
Bug 561's test passes, probably because the model learns more slowly.

**Test.** `test_moving_lead_costs_at_most_two_percent_of_loss` is an expected failure. It has the benchmark's settings on a shorter task, where the moving lead costs 8%.
