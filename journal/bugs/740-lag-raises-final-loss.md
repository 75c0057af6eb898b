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

**Test.** None.
