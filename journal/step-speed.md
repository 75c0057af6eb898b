# Windows, routing, confirmations, and the speed of a step

At 480e38d, 4 x 20 on one-core machines was 25% busy and made 4,039 microbatches a second, against 6,760 for 0.2.0. A fast stage
also ran K steps ahead without lag, a hung replica stopped its stage, and each dense gradient crossed the network twice.

## The roofline of a step

One middle stage of 20 replicas, width 64, batches of 1,024 frames, steps of 400 microbatches (5 batches a replica):

| Cost | 480e38d | Now |
|---|---|---|
| Bytes that a follower sends for a batch | 3 x 131 kB | 2 x 70 kB, plus labels |
| Sums of up to 53 kB from a follower, a step | About 1.6 | 1.25 to 1.5 |
| Copies of the weights that the leader sends | 19: 17 ms at 60 MB/s | 4: 3.5 ms |
| Hops from the last update to new weights | 2 | 4, of 1 to 1.5 ms each, plus a pass that may be running |
| What fills that wait | Backward passes | Those, then the next step's forward passes |

With all machines busy, a batch's passes took a median of 2.85 ms in a hot loop (1.7 to 5.3) in float32. In a run at 5,900 a second
the worker used 6 ms a batch, the machines' tunnels 3 ms, and the host took 1.2 ms. So processor time, not latency, limits steps of
400: about 7,800 a second with those costs. Steps of 80 are limited by the reduction, at about 60 a second.

## Each lever

4 x 20, steps of 400, single runs of 15 to 30 s on three different sets of machines. *Steady* is the rate from 20% to 90% of a run.
Every run passed the audit. Losses are of 25 million frames.

| Change | Steady rate | Held-out loss | Kept |
|---|---|---|---|
| Window, table, one gradient, overlap and tree together | 5,739 | 2.209 | Yes. They were not timed separately. |
| ... with batches of 512 frames | 12% less | 2.183 | No |
| int8 activations and gradients, with a scale for each frame | 6,600 | 2.216 | Yes |
| ... and a window of 5 | 6,649 | 2.227 | No |
| At most one small change of the table in two heartbeats | 7,178; 7,358 | 2.202; 2.218 | Yes |
| ... and huge pages; and batches of 2,048 too | 7,137; 7,207 | 2.208; 2.225 | No |
| ... and smoother capacities | 7,394 | 2.225 | No |
| ... and those with deferred backward passes; with two steps of overlap | 7,041; 6,939 | 2.186; 2.204 | No |
| bfloat16 products | 8,816 | 1.838 on 60 million | Yes |

In one process (48 stages, 5,000 steps, two seeds), int8 changed the loss from 0.353 and 0.343 to 0.359 and 0.343 on the depth task,
from 0.382 and 0.369 to 0.367 and 0.379 on the pendulum, and from 1.378 to 1.387 and 1.381 on the generator. Its cost grows as the loss
falls. bfloat16 products took a cycle of 1,024 frames from 4.3 and 5.6 ms to 2.4 and 2.5 ms on a busy Zen 4.

Wrong guesses: that batches of 1,024 miss the cache (the time for a frame is the same at 512), and that page faults matter (under 100 a
second on most workers).

## Routing

Pulls would never have fired once pushes cover the overlapped step, so a table replaces them. A table over one step gives three replicas
four batches at half their rate; a cycle of four steps allows quarters, and ignores differences under 25% when a share is one batch.

Faults on the way:

- Credit that later steps held blocked the replay of an earlier one. Pulls had hidden that.
- A new leader's first table named only itself. Senders gave it 1,260 batches, and the stage made 0.6 to 1.5 steps a second until they drained.
- Changing relays waited for confirmations, and held updates meanwhile. The old link now stays open instead.
- A replay's empty backward pass at the first stage counted as speed, and gave it five times its share.
- At 48 x 2 a stage sent five times the messages for a microbatch of 19 x 5. The flag for lag further on is the suspect, and is now limited
  to two changes a tick; that run was not repeated.

## Lag at 20 replicas

12 x 20, 4x lag by signals that moves every 2 s. Single runs of 25 to 50 s.

| Microbatches a step | Policy | Steady rate | Held-out loss (frames) |
|---|---|---|---|
| 120 | No lag | 4,931 | 0.621 (30 million) |
| 120 | Lend at once | 1,461 | Did not finish |
| 120 | No loans | 3,114 | 0.641 (30 million) |
| 160 | Lend after two failure timeouts, so hardly ever | 3,248 | 0.750 (30 million) |
| 320 | The same | 4,121 | 0.937 (35 million) |
| 240 | The same, with one stage always slow | 4,251; about 5,600 between handovers | 0.668 (45 million) |

Each guest changed the table, each table went to every follower and link, and shifted intervals made new TLS links: five times the messages.
Syncs are now coalesced, guests are interleaved with the replicas that they relieve, and the loan of a guest that leads is kept.
Lending at once was not timed again after that. Lag of two seconds therefore still costs about 40%.

## Confirmations

Options: wait for commits before any gradient, as PyTorch stages did (late gradients); send it twice, as the dense chain did; count a gradient
of unsaved weights as feedback (tags could name weights that were rolled back); or count it provisionally and confirm it. The last was chosen.
Its cost is that a change of leader repeats every batch that is not yet confirmed, about a second of work at every stage.
It also broke P2, so the third option replaced it ([exactly-once-feedback.md](exactly-once-feedback.md)).
