# Reduction through the leader, and buffers in memory

Two alternatives were planned: tree or sharded reduction, and spilling buffers to disk. Neither is built. What each could
gain was bounded by measurement first, and the bounds were too small at the sizes that we run.

## Reduction

Measured on 3 stages x 20 replicas on separate one-core machines with TLS (width 64, 102,400 frames a step, 15 steps a
second): the leaders of the two stages with predictors forwarded 4,132 and 3,341 batches while their median followers
forwarded 5,150 and 4,869. Credit routes work away from the leader, so leading costs 20 to 31% of one machine, or 1.0 to
1.6% of the stage. That is the most that any other topology can return at this size.

Wrong guess: the first estimate was 60 MB/s at the leader, over the link's ceiling. It assumed float32 weights and a
feedback contribution with every step. bfloat16, and feedback every second step, brought it to 28 MB/s sent, data included.

With 2 to 4 replicas the fan-in is already that of a tree. There the cost is one contribution and one weights message for
each replica and step, which a tree keeps and sharding multiplies in messages.

Either would also weaken the refusal rule: a contribution is refused whole, so one replayed id would discard a whole
subtree's sum. Sharding becomes necessary for real models (docs/sizing.md), and needs the ledger decision before the sum.

## Spilling

Spilling gains only where `buffer_bytes` binds before K and memory is short. On 960 machines with 4 GiB each,
pushback began after 80 s of a cut-off and had not reached the first stage after 128 s (docs/scaling.md). It would
write about 400 bytes a frame to the disk that commits use.
