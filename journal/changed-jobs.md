# Restoring with another microbatch size or stage count

**Problem.** `--from` refused both changes. The remedy, a new run from `model.safetensors`, lost the optimizer's state and began the data again.

## Microbatch size

| Option | Result |
|---|---|
| Start the next epoch | Not built. A job of one epoch would skip its remaining data. |
| Number the ids as if the job had always had the new size | Not built. Epochs and progress need no change, but the batches whose true gradients are outstanding lose their ids. Counters in buffers also assume rising ids. |
| **Keep the earlier ids, and cut the rest of the epoch again** | Chosen. The ledgers stay valid, so outstanding gradients are replayed as in any restore. |

Each schedule already ordered an epoch independently of the size: a permutation, ranks within buckets, or shifted bytes of tar shards. A microbatch is a span of that order, so one
class serves all three, and any number of changes. Fingerprints and digests stay those of the first size.

Ids then no longer measure the trained fraction. After a change to 8 times the size at half of the job, they say 89%, so the schedules get a scaled progress. The moving average of a
step's rows restarts, since the gradient is divided by it: it would have been 8 times too large at first.

A lazy `CutSet` that selects other cuts in each epoch is refused, because its short epochs depend on the microbatch count.

## Stage count

Weights, buffers, moments, whitening and the weight average follow their names, and a worker reads only the saved stages that it overlaps. Under `backprop` the next steps equal those of the
unchanged job (`tests/unit/test_changed_jobs.py`). The built-in model has one block a stage, so another count is another model.

- **Moments have units.** From random weights, each stage divides its gradients by their usual norm. Copied moments would mix several units. They are converted to those of plain
  gradients, and the new stage measures its reference norm over 20 steps. Estimating that norm from the second moments was rejected, because whitening distorts them.
- **Loading each saved optimizer in turn** into the new one looked simpler. But a load takes the groups' present values as their initial ones, so the first load's changes would never be saved again.
  The saved contents are joined first.
- **Outstanding true gradients** differ by saved stage. A new stage that joins several can lose a few or get a few twice. It replays only those that all of them lack, so no gradient counts twice. A split
  stage loses none of those. The gradients that had arrived since the last step are dropped with the rule's state. A checkpoint that waits for all gradients would avoid both, but needs a barrier.
  Both losses were later [fixed](bugs/1062-regrouped-restore-drops-gradients.md).
