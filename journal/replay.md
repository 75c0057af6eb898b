# Replaying a run of many processes in one

## Problem

Faults must cost time and not correctness. The audit and the observer read ledgers, so they cannot see a sum that holds
other terms than its record names: an accumulator that kept a dropped pass, a gradient that went to the wrong stash, or a
new leader that lost part of the optimizer's state. Only a recomputation can.

## Options

| Option | Verdict |
|---|---|
| `kinetic replay`, from the step records | They lack the versions of forward passes, the origin of interim gradients, and all abandoned terms. Adding those would grow every commit, for a command that no user needs |
| Record every message and run the nodes again | It reproduces the protocol's mistakes too, so it shows only determinism |
| Trace the calls of the model and the optimizer from outside, and recompute from the data | Chosen |

A `sitecustomize` module wraps each worker's `StageModel`, `StageOptimizer` and reducer; the package knows nothing of it.
The trace holds ids, flags and digests. A digest only links a result to the call that consumed it.

The replay takes from the trace which version each pass used and which passes each contribution summed. It runs each
contribution's passes on an empty accumulator, and every input from that batch's own data. A new leader continues from the
replay's snapshot, not from the file. It then compares with what the run saved: the tensors of version files, the batches of
every step and correction, and each tag against the weights of the passes behind that gradient.

The design expected rounding differences to grow, and so a comparison over some tens of steps from a saved version. That
needs the older versions of every batch in flight. With the same grouping of terms and one thread there is no rounding
difference at all, so the replay starts from the seeded weights and covers the whole run. Its limits: one machine, since
one clock orders the calls; no run that started from a checkpoint; and memory for every version and activation.

Two details: a stash remembers its synthetic gradient only if its forward pass accumulated, and the first stage's backward
pass rounds its features unless the buffer was backlogged. The trace records both flags.

What failed: with the default 32 threads on a busy machine, a 4 s test had not ended after 3 minutes.

## Results

`python -m tests.replay`, 15 to 30 s of random kills and stops each. Every sampled version file was bit-identical, and
no ledger or tag differed. The counts are sums over the stages.

| Job | Steps | Failovers | Rolled-back steps | Late updates | Interim gradients | Files compared |
|---|---|---|---|---|---|---|
| Dense, 4 x 2, before early gradients | 19,186 | 15 | 280 | 13,655 | 5,868 | 48 |
| Dense, 4 x 2 | 8,479 | 14 | 194 | 6,227 | 9,794 | 48 |
| Tree reduction, 3 x 4 | 460 | 6 | 53 | 118 | 925 | 12 |
| `backprop` | 2,126 | 4 | 44 | 0 | 0 | 24 |
| `delayed` | 4,783 | 5 | 71 | 1,196 | 0 | 24 |
| PyTorch, 3 x 2 | 1,055 | 3 | 6 | 2,141 | 569 | 29 |

The replay never reuses an early pass, so it also shows that the reuse equals a recomputation. The test removes one
contribution from the trace, which must show in the tensors and in the ledger.

## Changing one thing in a recorded run

A replay keeps the schedule fixed, so it measures one change without the noise of timing. Each run had 7,813 steps and a
fault every 7 s; the variants subclassed `Replayer`.

| Change | Held-out loss of the run | Of its changed replay | Without faults |
|---|---|---|---|
| A correction's delay counts from its batch's own step | 1.755, 1.695 | 1.593, 1.588 | |
| After that fix: a repeated pass uses the weights of its batch's own step | 1.620, 1.598 | 1.619, 1.594 | 1.518, 1.526 |

The first became the engine's rule. The second was a wrong guess: newer weights in repeated passes do not explain the
remaining loss. The long delays that faults leave behind are the next suspect.

## The replica count

`python -m tests.promises.losses replicas`: 3 stages, 2,000 steps of 20 microbatches, seeds 0 to 2, on 4 busy cores.

| | 1 replica | 4 | 20 |
|---|---|---|---|
| Before early gradients | 1.868, 1.857, 1.869 | 1.815, 1.797, 1.804 | 1.788, 1.803, 1.787 |
| The same with K = 16 | 1.778, 1.777, 1.786 | 1.772, 1.770, 1.775 | 1.771, 1.769, 1.780 |
| With early gradients, default K | 1.805, 1.826, 1.775 | 1.754, 1.753, 1.751 | 1.825, 1.780, 1.758 |

We expected many replicas to be worse, and one replica was: its steps are quick, so the same seconds of delay are more steps.
With the delay bounded, all nine runs lie within 1%. With the defaults, 1 and 20 replicas overlap, and 4 are 2 to 3% lower,
outside the spread of their seeds.
