# The precision of the built-in model's boundaries

**Problem.** int8 activations were judged at losses of 0.26 and above, where they cost 1%. Weights of 48 stages of width 64 that score
0.070 on the teacher task scored 0.099 through them. Every boundary rounds the whole residual stream, so the errors add up, and a branch
output below half a unit is lost.

| Activations, gradients | Bytes a value, both ways | Loss of those weights through the stages | Held-out loss in float32 after 1,000 more steps |
|---|---|---|---|
| float32, with float32 weights and products | 8 | 0.0702 | |
| float32, int8 | 5 | 0.0703 | |
| int16, int16 | 4 | 0.0704 | 0.0715 |
| **int16, int8** | **3** | **0.0704** | **0.0715** |
| bfloat16, bfloat16 | 4 | 0.0713 | 0.0715 |
| int8, int8 | 2 | 0.0992 | 0.0738 |

The further steps are backpropagation on 2,048 rows at a rate of 0.00002. An integer matrix has one scale for each frame.

int16 has the bytes of bfloat16 and float16, a smaller absolute error than either, and no limit on the range. float16 was not run. The rounding
of a gradient is noise that the rows of a step average out, so gradients stay in int8. No setting is left to choose, and
`training.quantize_boundaries`, which was never released, is removed.

Training partly adapts to the rounding. From random weights, 16 stages of width 32 end at 0.0618 with int8 and 0.0606 with int16 after 24,000 steps, and at 0.0779
and 0.0763 after 6,000 (proxies A and S of [learning-soap.md](learning-soap.md)). A whole run of 48 stages at such a loss was not repeated.
