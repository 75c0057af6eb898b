# The loss of the 48 x 20 run

**Problem.** 48 x 20 machines should end 2 billion teacher frames, in about 1,000 s, below what one process reaches in ten times that. The job is 25 core-hours
or more, so its settings come from smaller runs. It [ran at 48 x 10](#the-run), with a rate of 0.002 and a weight decay of 0.1.
[deep-chains.md](deep-chains.md) has the later changes.

## The baseline

`benchmarks.quality.one_process` ties its schedule to processor time, so a run ends on its budget at any speed. Frames a second of backpropagation with
SOAP, at 48 x 64 and 4,096 frames a step, on one core of a busy Intel Emerald Rapids:

| Passes | Rate |
|---|---|
| Kinetic's dense kernels, float32 products | 10,800 |
| Compiled PyTorch, float32 | 10,800 |
| Compiled PyTorch with bfloat16 products (AMX), passes of 1,024 frames; **of 2,048** | 13,600; **16,700** |

A hand-written AMX pass, which the proxies below used and which is not committed, is 3 times as fast as the dense kernels. So a stronger baseline is possible on
this processor. The cluster's processors have no AMX. Two runs of 8,600 s were started, from settings that were extrapolated and not tuned:

| Frames a step, rate, weight decay | Whitening | At 3,900 s: frames, loss |
|---|---|---|
| 4,096, 0.0015, 0.08 | No | 68M, 0.158 |
| 8,192, 0.003, 0.07 | Yes | 72M, 0.133 |

```sh
python -m benchmarks.quality.one_process --seconds 8600 --evaluations 86 --bfloat16 --pass-frames 2048 \
  --step-frames 8192 --learning-rate 0.003 --weight-decay 0.07 --whitening --output-directory runs/one-process
```

The last line of `curve.jsonl` has the final loss. `kinetic evaluate` scores a job's checkpoint on the same 32,768 frames.

## The proxies

Each figure is the final held-out loss of one run of the harness with that AMX pass, which ended a check of 300 steps at 0.7380 like the product's. Two runs
of nearly the same arithmetic differed by 4%. All have SOAP, betas (0.9, 0.99), a linear decay over 90%, and only weights that are one step old. A *small* teacher has
8 features, and a *medium* one 10.

| Proxy | Teacher | Stages x width | Steps x rows | First stage's delay | Rate, weight decay | Loss |
|---|---|---|---|---|---|---|
| S | Small | 16 x 32 | 6,000 x 4,096 | 25 | 0.003, 0.1 | 0.0447 |
| L | Small | 12 x 32 | 18,000 x 4,096 | 36 | 0.002, 0.2 | 0.0334 |
| U | Medium | 12 x 32 | 5,000 x 8,192 | 20 | 0.003, 0.1 | 0.0942 |
| T | The generator's | 24 x 64 | 7,000 x 4,096 | 25 | 0.002, 0.1 | 0.146 |

Backpropagation on the steps of S ends at 0.0322. S without old weights ends at 0.0407, and with a delay of 2 at 0.0421.

## Trust falls as the loss does

An early head stays at its own loss while the chain's falls, and the cosine falls about in proportion. In T, stage 0 went from 0.42 to 0.14, with its head at 0.62
and the chain at 0.15. A chain at 0.04 would have a cosine near 0.04. Below 0.2 the bias fades with the square of the trust, and below 0.05 the stage would
get a lead of a few steps and hold back the whole job.

| Case | Measured trust | **Full trust** |
|---|---|---|
| S with full trust only from a cosine of 1.2, which imitates cosines that are 6 times lower | 0.0835 | 0.0447 |
| T, where the trust fell only in the last quarter, at stage 0 | 0.146 | 0.146 |
| S with random labels for the first five heads | 0.0670 | 0.191 |

So the built-in model from random weights always trusts its heads. **The cost is the last row:** a head that can learn nothing is now followed. No real task of
that kind is known, since a head has the form of a stage. **Not measured:** full trust with real heads at a cosine below 0.14. Linear heads and 20% of wrong
labels both kept it above 0.2. A threshold that falls with the ratio of the two losses would keep the protection, but its margin would be only 2.5 times, and it was not run.
PyTorch models keep the measured trust, and a deep one may meet the same floor.

## Settings

| Change to L, 0.0334 | Rate x weight decay x steps | Loss at 50%, at 70% | Final loss |
|---|---|---|---|
| None | 7.2 | 0.088, 0.072 | 0.0334 |
| Weight decay 0.05; 0.6 | 1.8; 22 | 0.082, 0.069; 0.133, 0.093 | 0.0382; 0.0385 |
| A rate of 0.001 with 0.6, and 0.004 for the head | 11 | 0.101, 0.084 | 0.0370 |
| A rate of 0.004 with 0.07 | 5.0 | 0.084, 0.067 | 0.0363 |
| Whitening, and 0.004 for the head | 7.2 | 0.080, 0.067 | 0.0339 |
| Half the steps, of twice the rows, at 0.003 | 5.4 | 0.091, 0.083 | 0.0377 |
| **Quadratic decay, with 0.3** | 11 | 0.076, 0.053 | **0.0313** |

**Wrong guess:** that the product should be 2, as the manual said. T at 0.0035 and 0.17 ended at 0.143. In S, a second beta of 0.999 gave 0.0441, a head's rate of 0.0045
gave 0.0443, whitening 0.0423, and a weight decay of 0.03 gave 0.0487.

The quadratic decay's final gain is close to the noise, and was not separated from its weight decay. It is chosen because it passes each loss earlier. It is no default,
since it cost 11% in a run of 3,000 steps ([learning-soap.md](learning-soap.md)). The baseline has the linear one.

Frames lower these losses with an exponent of about 0.3, so T predicts 0.04 for the full job, over a 70-fold extrapolation. At half of a job the loss is still 2.4 times
the final one, so **reaching the baseline's loss 20 times sooner is unlikely** at 8,000 microbatches a second. The mean of three snapshots, 1% of the job apart, scores 13 to 23% lower than the newest in mid-run.
A wider model was not tried.

## Delay

| Case | Loss |
|---|---|
| U, whose delay is 1/250 of the job | 0.0942 |
| A delay of 100 steps, 1/50 of the job | 0.126 |
| A delay that rises from 20 to 100 and falls again, every 400 steps | 0.103 |
| ... with a bias that keeps its size while the filter is at least a third full; not adopted | 0.101 |
| S, 0.0447, with its middle cut off for 9% of the job from 12%; from 50%. All late gradients arrive at its end. | 0.0455; 0.0453 |

So one cut-off is cheap, and a lasting lead is not. Training through 90 s needs a K of about 5,500, which also lifts the limit of 1/128 before a slow stage. The first stage's
`delay_steps` should stay below 250, from which corrections lose weight.

## Precision is no floor

A NumPy imitation of the rounding, on the final weights of L and on the second baseline's at about 60 million frames:

| Weights, boundaries and products | L | Baseline |
|---|---|---|
| float32 | 0.03382 | 0.1369 |
| bfloat16 weights, int16 activations, and bfloat16 products | 0.03383 | 0.1378 |
| The same with int16 products, as on Zen 3 | 0.03376 | 0.1379 |

The weight gradients of both roundings are about equally far from float32's. No run trained with int16 products.

## The baselines' results

After 8,600 s, the run with 4,096 frames a step had a held-out loss of 0.047 on 150M frames, and the one with 8,192 and whitening 0.042 on 157M.
We had guessed 0.06, so the 0.04 that the proxies predict for the cluster is no clear win.

## The run

48 x 10 ran these settings under lag, with a first stage's delay of about 30 to 150 steps.

| Seconds | 100 | 400 | 770 | 1,150 | 1,530 | 1,860 | 2,100 | 2,360 |
|---|---|---|---|---|---|---|---|---|
| Held-out loss | 0.32 | 0.25 | 0.23 | 0.19 | 0.14 | 0.080 | 0.075 | **0.072** |

**The predicted 0.04 was wrong,** and the run loses to both baselines. The loss barely fell until the learning rate did, so the rate may be too high for that delay. The heads may also hold a long job back, as in bug 770,
since the proxies had at most 18,000 steps and this run 48,800. Neither was tested. A rerun that lowers the heads' weight over time would separate them.
