# Tuning each system for time to target loss

**Target.** PyTorch on 1M frames, best learning rate for each step size: 256 frames 0.776, 512 0.791, 1024 0.798.
We took the strictest, 1.03 x 0.776 = 0.799, although the pipeline would never run steps of 256 frames.

**Synchronous systems** (45 single-process runs). Step 2048 needs about 1.2M to 1.5M frames, 4096 about 1.8M, and 6144 more
than 2.4M. Divided by the pipeline's rates these are nearly equal, and 4096 is the best. Weight decay 0.3 gained 0.01.
`backprop` shares these settings; 128 frames a message beat 256 (32,000 against 28,500 frames/s).

**`synthetic`** (16 runs). On 1.4M frames, seconds to target: step 512 with rate 0.002, 0.004, 0.008: 16.6, 16.4, 18.9;
step 256: 19.2; step 1024: 17.2. Under moving lag K = 300 took 24.3 s against 19.7 s for K = 2000.

Wrong guess: we cut the budget to 1.1M frames on the evidence of seed 0. Three of the six runs of the first headline
measurement then never reached the target (final losses 0.803 to 0.829; the others took 14.4 to 15.6 s). The reported
budget, 1.5M, was chosen after that and measured on the same three seeds. The peer's budget was not retuned.

**`delayed`** (10 runs, 1.4M frames). With momentum it ends at 1.12 (K = 8) to 1.84 (K = 16). With beta1 = 0 and K = 12 it
ends at 1.00, and at 0.816 on 3M frames.

**Bottlenecks.** The first engine made 46,600 frames/s. A profile showed that the 8 MiB backlog threshold was exceeded
without lag, so every backward pass reran the predictor (19% of a stage). Kernel changes gave 58,000, and the higher
threshold 62,000. The first stage is still the limit: 100% busy against 65%.

## Other shapes, and a second pass over the first

Single runs on seeds 10 to 13; the reported seeds are 0 to 2. Synchronous systems were tuned in one process, which gives
the same losses as the pipeline (a test compares them). Kinetic ran its 24 or 96 workers on 3 to 10 cores.

**Missed in the first pass: Adam's betas.** (0.8, 0.95) lowers the peer's loss from 0.900 to 0.861 at width 256, and at
width 64 it needs about 1.65M frames in steps of 4,096 instead of 1.8M. The first headline therefore flattered Kinetic by
about 10%. `synthetic` gains at width 256 (0.882 to 0.861) and not at width 64 (0.781 against 0.787, two seeds).

**Look-ahead** ([weight-age.md](weight-age.md)) also helps synchronous AdamW, so with replicas the peer has it too, and so
has the run that sets the target. It helps steps of 256 and 2,048 frames, and not steps of 4,096 at 24 stages (0.820
against 0.808). At 24 x 1 no system uses it; with it the peer's best on 1M frames would be 0.753 instead of 0.776.

| Suite | Budget | Peer's best loss (step 256): default betas; tuned betas; look-ahead | Target |
|---|---|---|---|
| `wide` | 300,000 | 0.875; 0.853; not used | 0.879 |
| `12x2` | 1M | 0.782 (step 512); 0.777; 0.759 | 0.782 |
| `6x4` | 1M | 0.800; 0.806; 0.792 | 0.815 |
| `cluster` | 500,000 | not run; 0.826; 0.804 | 0.828 |

Final losses as (frames a step, million frames), at the best rate and betas tried:

| Suite | Synchronous | `synthetic` |
|---|---|---|
| `wide` | (512, 0.34) 0.851 to 0.859; (1,024, 0.3) 0.950; (1,024, 0.4) 0.860; (2,048, 0.5) 0.896; (4,096, 0.7) 1.023 | (256, 0.35) 0.880; (512, 0.4) 0.861 |
| `unstacked` | (2,048, 1.1) 0.792 to 0.801; (2,048, 1.25) 0.782 to 0.791; (4,096, 1.65) 0.796 to 0.802 | as in `headline` |
| `12x2` | (2,048, 1.1) 0.808; (2,048, 1.45) 0.772 to 0.787; (4,096, 2.25) 0.777 to 0.799; (8,192, 2.6) 0.822 | (512, 1.6) 0.783; (1,024, 1.4) 0.807; (1,024, 2.0) 0.761 to 0.773; (1,024, 2.1) under lag 0.784 |
| `6x4` | (2,048, 1.1) 0.824; (2,048, 1.55) 0.798 to 0.811; (4,096, 2.4) 0.791 to 0.803; (8,192, 2.6) 0.836 | (512, 1.8) 0.831; (1,024, 1.8) 0.822; (1,024, 2.6) 0.796 to 0.810; (2,048, 2.6) 0.823 |
| `cluster` | (2,048, 1.0) 0.795 to 0.811; (4,096, 1.55) 0.803 to 0.816; (8,192, 2.6) 0.809; (16,384, 4.5) 0.811 | (1,024, 1.5) 0.791; (2,048, 1.5) 0.835 |

The effort favours the peer: 176 synchronous runs against 54 of `synthetic`. Each budget is 5 to 20% above the one
that just reached the target.

**Message sizes** came from pipelines of 5 to 10 stages, extrapolated by a step's microbatches plus stages. At width 256 the
peer is fastest with 64 frames without lag (10,200 frames/s against 8,400 with 32) and 128 with lag (4,000 against 3,200).
With replicas it is 512 (127,000 against 99,000 with 256). With 64-frame messages, 1F1B was 7, 25 and 71% faster than GPipe
under lag in three noisy pairs, and won one of three without, so `unstacked` has both.

**Not done: stopping a run at the target.** The learning rate decays to zero, so the peer crosses the target after 89 to
96% of its run. Evaluating beside a timed run would have saved a tenth at most.

**Found by tuning:** `synthetic` at 6 x 4 ended at 0.90 where 6 x 1 ended at 0.79. We first suspected merged steps or the
drift monitor; the step count and the damping were both normal. The cause was the weights' age.

## Runs that missed their targets

At 12 x 2 with the first budgets, PyTorch missed 0.782 in all three seeds at both step sizes (0.785 to 0.793), `backprop`
in two of six runs and `synthetic` in one of six. The budgets were raised by 10 to 19% and the same seeds run again,
without the peer's smaller step: PyTorch then missed in two seeds, `backprop` in three of six runs and `synthetic` in one.
docs/performance.md reports that second set. At 6 x 4 it reports the first set, in which the systems alternated; a second
set of `synthetic` alone on 2.9M frames took 9.8 s, and 16.6 s under lag, again with one miss.
