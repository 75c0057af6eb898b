# Long runs without the transport penalty

5 x 5 on one oversubscribed machine, 120 million generated frames, default settings, one run each. Both audits passed.

| Final held-out loss | 480e38d | Without the penalty, with the window and replay weighting |
|---|---|---|
| No fault | 1.228 | 1.126 |
| One cut-off of 90 s | 2.004 | 1.125 |

The loss rose by 3.9% after the cut-off. Single evaluations were 6.1% and 5.3% above the earlier best, which misses the target of
5%. The cause was not found.
