# `kinetic plan`

**Problem.** The step size, K, the buffer and the memory came from formulas in the manual, whose inputs were known only after a run.

## Options

| Option | Verdict |
|---|---|
| Run the protocol's simulator with measured costs | Not built. It is test code, takes minutes at 48 x 20, and has no cost of a message. |
| Fit the rate to earlier runs | Not built. Each change of the engine would invalidate it. |
| **The longest of four bounds, from measured calls and stated links** | Chosen. It also names the limit. |

The engine's own cost of a message is measured too, from 2 s of a real chain of width 8: 0.08 to 0.11 ms on an AMD EPYC.

## Predictions for one-core test machines

These were committed before any run of this engine on those machines was known. Width 64, microbatches of 256 frames, measured on a busy
Intel Xeon, with `--round-trip-ms 2.5 --megabytes-per-second 70 --message-ms 0.15 --megabyte-ms 3.7`. The last two are the line through those machines' costs of messages
of 8 and 64 KiB. The earlier runs were known while the model was written.

| Microbatches a step | 20 | 40 | 80 | 160 | 320 | 640 |
|---|---|---|---|---|---|---|
| 6 x 20, predicted microbatches/s | 1,356 | 2,604 | 4,894 | 8,210 | 10,329 | 10,767 |
| 48 x 20, predicted | 1,359 | 2,541 | 4,940 | 8,413 | 9,888 | 10,838 |
| 6 x 20, release 0.3.1 | 1,540 | 2,880 | 5,680 | 7,960 | | |
| 48 x 20, an earlier engine | | | | | 6,800 | |

**They missed.** At 6 x 20 this engine made 6,000 to 8,200 with steps of 320 on a quiet pool, so the prediction is 1.26 to 1.72 times too high. On noisy pools it made 4,240,
and 2,700 to 4,400 with steps of 160: 1.9 to 3.0 times ([noisy-hosts.md](noisy-hosts.md)). Release 0.3.1 made 10,400 and 5,200 there. The model has no term for stalls,
for unequal machines, or for the length of the chain. 48 x 20 was not run.

## Local runs

`python -m benchmarks.plan_accuracy` on 32 quiet vCPUs of an AMD EPYC, one run each. Cells are the predicted over the measured rate.

| Model | Shapes | Ratios |
|---|---|---|
| First: the work is spread evenly over the replicas | One replica: 4 x 1, 24 x 1, and PyTorch at 4 x 1 | 1.05, 1.29, 1.30 |
| | Passes of 35 to 180 ms: 4 x 3, and PyTorch at 3 x 4 and 3 x 2 | 1.15, 1.01, 1.28 |
| | Short passes: 4 x 4, 3 x 8, 2 x 12, 6 x 2 | 1.94, 2.70, 1.89, 1.37 |
| | 6 x 2 under `backprop` and `delayed` | 1.52, 1.91 |
| Second: whole batches, the leader's own share, commits, and passes that follow a sleep | New: 12 x 1, 5 x 3, 2 x 10, 8 x 2, 3 x 6, and `backprop` at 4 x 2 | 1.25, 0.83, 1.33, 1.36, 0.92, 1.39 |

The third model lets overlap halve the cost of whole batches, and adds 15% to the processor's bound for the waits between stages. That factor is its only fitted number.
Three further new shapes, 8 x 1, 3 x 5 and 4 x 2, gave 1.01, 1.18 and 0.92. The earlier shapes, and PyTorch, were not run again with it.

**A wrong guess:** routing would keep equal replicas equally busy. In a trace at 3 x 4, one replica ran 3.7 of a step's 4 batches, and the step took 15.9 ms
instead of about 6.5. An idle replica's pass took 5.5 ms against the busy one's 2.5, so it reports a lower capacity and gets still fewer batches. That cause
is inferred from the trace. The plan does not model it, and `Divider` is unchanged.
