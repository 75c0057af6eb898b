# The protocol: batches, hop-by-hop completion and pacing

## Fixed batches instead of stacking on demand

Problem: a message costs about 60 us of CPU unbatched, and a 64-frame microbatch about 300 us of numerics, so work per
microbatch in Python has to be amortised.

- Stack whatever waits (the starting design). Every later hop, the ledgers and the true gradients must then split and
  merge tensors, and a refused contribution overlaps partly with a replay.
- **Chosen:** the first stage groups a fixed number of consecutive ids, and the group never changes. The protocol is
  then tensor-free, and a duplicate is always a whole duplicate. The cost: the group size is fixed for the life of a run.
  A restore from a drained checkpoint renumbers batches, so it may change there.

## Completion travels hop by hop

The starting design had the first leader reissue ids after a timeout. No timeout can tell a 90 s backlog from a loss,
so it either replays the backlog or repairs slowly. Rejected on paper, as was holding a gradient until its stage had
saved it (48 commit delays in series).

Chosen: a sender holds each attempt until its receiver reports it saved there and at every later stage, and asks twice a
second which tickets the receiver lacks. The allocator is one more sender, with empty payloads. The cost is that
outputs stay in memory for one more commit delay.

Credits count batches, not bytes: all batches of a job have about one size, and the memory that matters, the buffer, is
counted in bytes at the forward pass.

## Deadlocks that the design had to rule out

- A stage past K with no feedback in flight can never resume. It now forwards one batch with its update deferred.
- If that batch was already fed back, its gradient cannot train the predictor again. So the leader keeps the last step
  that K allows open until every fed-back batch is in it, and refuses stale feedback for unapplied batches once past K.
- Batches behind a checkpoint cut filled the link's credit while an earlier one was still needed. Credit is now counted
  per epoch. Draining the whole chain for a checkpoint was simpler, but would stop upstream stages behind a cut-off
  stage, against P4.
- A contribution refused for age is accepted at any age the second time. Sending it to another replica, as first
  planned, needs a negative acknowledgement on every hop for the sake of one slightly stale gradient.

## Pacing

Without pacing, a first stage that is 5% faster than the slowest one fills the buffers until K binds, and all feedback is
then K steps late. Options:

- Pace at the measured delivery rate, as TCP does. Under moving lag some stage is always slow, so the estimate follows
  the lag and the buffers absorb nothing. Rejected on paper.
- **Chosen:** pace at 95% of the slowest stage's capacity in processor time (run time plus run-queue wait), a median over
  about two minutes. A stopped stage accrues neither, so its upstream keeps its rate.
- At 95%, the backlog of a 90 s outage would take 30 minutes to drain. So when the backlog exceeds `backlog_seconds`
  and completions are back at full speed, the pace halves until it is gone. The stage that lost the time stays saturated.

## Commit period

At 0.05 s, a 24-stage job wrote about 570 MB/s of version files (computed: 400 KB, 3 copies), and the disk and store
threads took 20% of a worker's profile samples. The default is 0.1 s on one machine and 0.25 s with etcd. The last
stage's commit delay is the floor of the feedback delay.

### What the cluster runs changed in the pacer

| Version | Observation | Change |
|---|---|---|
| One backlog limit of 5 s | 8 x 3 machines without lag held a standing backlog of 150 steps, because capacity estimates were a few percent high. | The limit applies only while some stage lags. |
| Pace only once every stage has a sample | 48 x 2 machines: the source ran at twice the chain's rate for 12 s and queued 14 s of work. | Pace from the first samples. |
| That change alone | Wrong: the first sample included start-up work, and 24 x 4 ramped from 294 to 700 microbatches/s over 12 s. | Skip the first sample, and raise the pace while every stage is idle. |

The stash threshold was also wrong once: recomputing above 8 MiB of buffer was meant to avoid cache misses, but 8 MiB is
exceeded without any lag, and the recomputation cost about 20% of a replica's time. It is now half the buffer.
