# Work outside the numerics, and what a slowed worker loses

**Problem.** A stage that was always 4x slower reached 65% of its fluid bound, a slow leader at 6 x 4 71%, and the time
outside the numerics was 37 to 45%. The figures below are from 8 or 9 stages on 10 cores of a busy machine, so only large
differences count. They are probes without an audit or a held-out loss, and their step rates are one stage's.
docs/performance.md has the end result.

## Measuring

The first estimate subtracted an isolated loop's time from the replica's, which charges cache misses inside the numerics
to the runtime. A sampling profiler counted blocked threads. Workers now time their own model calls. Reading the thread's
clock around every call cost 5% at 64 frames, so one short call in seven is timed.

## Commits

A commit with its copies took about 11 ms of processor time, ten times a second whatever the stage achieved. That is 11%
of a worker, and 44% of one that is slowed 4 times.

| Change | Effect |
|---|---|
| Space a busy leader's commits to about 2.5% of its time, stretched by its slowdown, up to 1 s | Disk and store threads: 0.59 to 0.29 ms a batch of 512 frames. With the next row, the slow stage made 50 steps/s of a possible 55. |
| Ask slowed workers' disks last, the leader's own included | A slow stage no longer writes its neighbours' copies. Not measured alone. |
| Overwrite an obsolete version file | 1.4 to 0.9 ms for 0.39 MB, and 4.5 to 2.0 ms for 5.1 MB |
| The first stage uses a gradient before its forward version is saved | It passes no tag on, and its feedback is rolled back with its weights. It had the longest commit period, because its state is the largest. |

The cost: a gradient waits for a commit at each stage, so the median round trip at 4 x 1 rose from 0.2 to 0.5 s before the
last change, and the loss of a 1M-frame run by 0.012. An idle leader still commits at the full rate, so jobs that wait for
commits (a small K or buffer, the end of a job) are not slowed.

## Turns

| Change | CPU a batch of 64 frames | Of 512 frames |
|---|---|---|
| Run passes for 5 ms between polls, with one write a peer | 1.59 to 1.42 ms | no change |
| 12 ms instead of 4 ms, with the compiled kernels | 0.93 to 0.89 ms | 2.68 to 2.47 ms |
| 8 backward passes in a row instead of 2 | within the noise | within the noise |
| Pin each worker to a core | within the noise | within the noise |
| Transparent huge pages for the heap | within the noise | within the noise |

Chosen: 8 ms with one replica. With several, long turns age the weights (weight-age.md). What remains is a flat profile:
about 150 Python calls a batch, none above 4% of the time, run from cold caches.

## The slow leader

Wrong guess: only the handover's delay mattered. A trace of 3 x 3 showed three more causes.

1. Followers kept contributing, and seconds of contributions queued in the leader's sockets. Their reports were behind
   those, so the leader compared itself with stale speeds, and handed over after 4.7 s. 2,500 passes were then recomputed.
   With at most 16 unsettled updates a replica it was 244.
2. The pacer took the slow leader's capacity for its stage's, because the followers' passes were too unbalanced to give a
   sample, and issued 22 batches/s instead of 400. Capacity now weighs the two kinds of pass by their measured cost, and
   is averaged over busy time. The same fault kept an early low sample for 10 s under heavy-tailed lag.
3. The pacer slowed the source to drain a backlog that the faster middle stages were draining anyway.

A handover used to roll back the unsaved steps, which is why a faster one broke the simulator's bound on repeated work
(seeds 5587, 17180 and 17455). The leader now pauses, saves, and then offers its term.

Counting the leader's stepping as pass time made every saturated leader of 20 replicas look slow, and the term rose five
times in 40 s. Only the passes count now.

## Found on the way

- A sender that came back under another address left its attempts at the next stage, which doubled all later stages'
  replays. The existing test met that case only after a change of timing; it failed for 8 of 40 seeds before the change too.
- At K = 2, a paused replica held the batch for which a later stage kept its step open, while its own gradients were stuck
  behind that stage's full buffer. It now forwards up to a step's batches once its gradients are overdue. A link whose
  credit is used up could still block that batch; no seed has shown it.
- An export waited forever for a pin whose copies were all lost. Copying pins again would need the leader to read and
  rewrite old versions; the export now requests a new cut after four failure timeouts instead.
- The audit allowed one batch above `buffer_bytes`, but a replica may also admit a step's batches that were fed back before
  their update. It now allows those, only where the records show such a batch.
