# Step size against staleness

Larger steps make the same backlog fewer steps of delay and cost less a frame, but learn less from each frame. A lower K
bounds the delay by stopping the earlier stages. 24 x 1, speech, moving 4x lag, 1.7M frames, the `tradeoffs` suite; median
(worst) of three:

| Frames a step, rate | K | Seconds to 0.799 | Frames/s | Final loss | Round trip p99, s |
|---|---|---|---|---|---|
| 256, 0.002 | 2,000 | 23.5 (25.2) | 64,600 | 0.775 (0.777) | 8.9 |
| **512, 0.003** | 2,000 | 17.5 (18.8) | 87,000 | 0.790 (0.791) | 6.3 |
| 1,024, 0.005 | 2,000 | 18.0 (not reached) | 90,300 | 0.797 (0.806) | 5.3 |
| 512, 0.003 | 300 | 30.7 (32.9) | 48,100 | 0.785 (0.789) | 4.9 |

Staleness is the cheaper side of both trades: the smallest step has the most steps of delay and still ends lowest, and
K = 300 gains 0.005 of loss for 45% of the rate. The step size is set by the fixed cost of a batch. The defaults stay.
