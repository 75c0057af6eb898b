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

## Repairs, commits and cuts in release 0.4.0

F is the failure timeout.

| Failure | Repair |
|---|---|
| A dead or silent replica | Its senders offer its batches to the other replicas, and its receivers drop its attempts. |
| A replica that alone cannot reach the next stage or its leader | It gives its batches back, and shows as `stranded`. |
| An overdue replica: silent or in one pass for too long | It leaves the routing table, and its senders give its batches to others. |
| A crash or a hung pass | The worker restarts; see [cluster.md](../docs/cluster.md#crashes-and-hangs). |
| A dead or frozen leader | A replica whose link to it has closed, or who has not heard it for 1.6 heartbeats, sends it a **probe**. Without an answer, the replica raises the term by compare-and-swap, loads the saved version and continues. The swap fails if the leader has written a heartbeat since the probe began. A leader whose process answers is replaced once its link has closed and its commit record has not changed for F / 2. Meanwhile the replicas start no forward pass. |
| A slow leader | It [hands over](handover.md), and no step is lost. One whose optimizer hangs resigns. |
| A leader that is cut off | If it has no follower and cannot commit for four failure timeouts, it resigns. If it cannot reach the store, its followers replace it after as long. So do replicas that cannot reach it, if it has at most half of the stage and makes no step; batches in flight extend that up to 16 times. |
| A replaced leader that cannot reach the store | Senders that know the later term take their batches back from its replicas. |
| A dead, slow or unreachable reducer, or 4 F without a chunk | The leader pulls the total again through the other reducers, and followers pull the missing weights from the leader. A follower that is slow or suspected sends its sums whole. |
| A dead or overdue relay | Its group sends the pending sums again. A follower that cannot reach its relay deals with the leader. |
| A slow or full disk | The leader also asks another disk. The disk of a slowed worker is asked last. |
| A lost disk, or a damaged or deleted copy | The leader asks the listed disks which files they hold, has disks in other failure domains pull the missing ones, and updates the locations. Without any copy it saves its state again. The nearest earlier leader repairs a stage that has none. |
| Lost step records | Every F, each disk offers its blocks to the holders of their stage's newest version, and sends those that they lack. A disk without a version of that stage stops once they have all. |
| No valid copy of the saved version | The stage waits and says so. It never starts again from initial weights. |

A **commit** runs beside the steps: `durable_copies` disks pull a checksummed version file and the step records since
the last commit, and once they have synced, the leader swaps the commit record. That swap is the acknowledgement. Commits take at
most a quarter of the time, unless a quarter of `max_unsaved_steps` is unsaved or they would be [over 60 s apart](liveness.md#the-timers-of-release-040). Files are never
overwritten.

From 32 MiB on, each further disk pulls the file from the previous one while that is receiving it, so the leader sends it once. After
twice a copy's usual time, or if that disk fails, it pulls the rest from the leader.

A commit also deletes the disk's superseded files of that stage, and those that earlier terms left unacknowledged. A disk
that gets no further commits reads the commit record every 2 F, and keeps only its pins, also those that do not list that disk.

A **checkpoint** is a cut after a step that the first stage has not yet issued, and that step's batches announce it. Each
stage pins the version that has applied exactly the batches below the cut; a commit record keeps the pins of the two newest
requests, and exporters hold leases so that a new cut displaces no pin that they need. A stage misses a cut that it has already passed, at
which it cannot save for 4 F, or whose batches are replayed with much newer weights; the exporter then requests another. Outstanding feedback is replayed after
a restore. A stage that reaches a cut during a commit takes a snapshot and continues, unless 10 F of commits already wait.

A periodic evaluation uses a **sample**: a cut that stays pinned while the control record has the sample's id, and is no checkpoint.

While the first stage leads by more than a round trip and 32 steps, it also places up to 24 **advance cuts** without a request,
about an eighth of its lead apart. A request gets the first one that the last stage has not reached, and that no
exporter has rejected, so it waits for only that part of the backlog. On average their commits take at most a quarter of the time.
Such a checkpoint has every step that all stages had saved. Under `delayed`, the first stage issues no
batch past a cut until the cut is complete.

A disk is **low** while less than a quarter of it, and less than 4 GiB, is free, and for 60 s after a write has found no space. While any
worker's disk is low, no advance cut is placed and every leader releases its unrequested pins, which takes no commit.

| Queue | Bound |
|---|---|
| Batches that wait at a boundary | The window: 3 steps and the round trip to another zone, unless the receiving stage lags |
| Steps in flight at a stage without trust | Its measured lead, plus one |
| Batches that await a gradient | `buffer_bytes`; space is reserved before the pass. A batch that alone exceeds it is held alone. A buffer that is full of later steps gives one up for an earlier batch. While a later stage lags, a replica with a full buffer leaves the routing table until all are full. |
| A receiver's inbox | Three steps' share on each link. A replica whose share halves returns the surplus. |
| True and interim gradients on a link | 8 MiB or three steps' share, whichever is more. The batches of further ones stay in the buffer. |
| Gradient sums and weights on a link | 1 MiB and the message that crosses it; one update may follow. A follower without credit skips versions. |
| Updates that a replica keeps for a handover | Those that the leader has not accepted yet, and five more |
| Steps without feedback, and unsaved steps | `max_staleness_steps` or the lower [lead limit](../docs/learning.md#the-lead-limit), and `max_unsaved_steps`, all enforced by the leader. |
