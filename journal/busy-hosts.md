# Single busy hosts

**Problem.** On 6 x 20 machines, five hosts that were 4 to 16x slower, and changed every 2 s, cost 56% of the goodput.
The suspects were slow relays, late backward passes and the window.

## Trace

`python -m tests.simulation.busy_hosts` gives the simulator one-core machines: 1 ms a pass, 0.08 ms a message, 1 ms of latency,
and a busy host that runs for a part of every 10 ms. All figures in this section and the next are simulated, from one seed. With the code before
this change, 6 x 20 kept 79% of its rate with overlap, 11% with exact steps and 45% under `backprop`.

The messages of single steps showed four causes. **None of the three suspects was the largest.**

| Cause | Cost |
|---|---|
| A new table moves every replica's interval. Senders are a window ahead, so for three steps most replicas and relays expected another number of batches than they got, and waited for a tick. | About 150 ms for each of those steps, where a step takes 13 ms |
| A 4x slower replica kept a quarter of its share. Each step with such a batch waited for it. With overlap it fell 20 steps behind instead, and its exhausted credit blocked its senders' queues. | 20 to 50% while it lasted |
| A relay was replaced only below a quarter of the median capacity. | 40 to 80% while it lasted |
| Detection and the next sync took 100 to 300 ms. | That time |

Late backward passes cost nothing under the synthetic rule, since staleness follows the newest true gradient, and the window
follows the newest accepted batch.

## Options

| Option | Result |
|---|---|
| Timers that wake the node, and a wait of a tenth of a step for a window after each change (`ShareTimer`) | By itself, one 16x slower follower of 3 x 20 left 83 to 85% of the exact steps over 1.5 s, instead of 65 to 68%. A 4x slower relay still left 44 to 62%. |
| Also no batches and no relaying for a slow replica, with a verdict after 30 ms | 6 x 20: 94% with overlap, 91% with exact steps, 95% under `backprop` |
| The same with the real detector and standbys, and with leaders among the busy hosts | 88%, 92% and 93%. 6 x 4 with one busy host: 88%, 86%, 94%. 12 x 2: 83%, 90%, 98%. |
| Judge a table by the mean of its total time and its steps' longest shares, and prefer equal shares | Noise had produced tables such as 9, 6, 8, 9, in which most steps wait for three passes instead of two. Lag-free 6 x 4 with overlap went from 790 to 1,050 batches/s, by seed, to 1,075. |
| Ask for reports while a step is late, and reroute only the unaccepted batches of a replica that does not answer | A follower or relay that froze for 0.6 s stopped its stage for 0.6 s before, and for under 0.2 s after. |
| Close late steps without the slow replica, in every job | Not built; see below. |
| Treat a frozen replica as overdue sooner | Not built. That closes its links, and so replays all of its unsaved batches at every later stage. |

**Why no step closes short.** If a fraction p of the gradient is one step old, SGD with momentum b is stable only while the rate times the
curvature is below (1 - b) / p, instead of 2 (1 + b). With b = 0.9, a p above 2.6% lowers the limit, and one replica of 20 is 5%. A budget for late sums
would be safe, but could save only the detection time, and would make a job's steps depend on the load of its hosts. Rerouting keeps each step's batches and
weights for any optimizer, so it is the one rule under lag. Overlap remains a gain without lag, for the jobs that tolerate it: 50% at 6 x 20,
18% at 6 x 4 and 4% at 12 x 2.

## What failed

- A new relay has no step time yet. With an infinite default it held one sum for a failure timeout, since the rest of its group had gone through its predecessor.
- A pass counted as stalled once it had lasted a usual batch. In a stage whose replicas were all slow, that moved batches between equally slow replicas.
  It is now compared with the fastest replica's present time.
- Spreading a slow stage over more standbys lowered 12 x 2 from 90% to 66%. **Wrong guess:** `ShareTimer`. A link's credit follows each step's share, so with
  shares of 2 and 1 it fell below the batches whose acknowledgement was deferred to a tick, and the sender waited for that tick. A batch now waits for credit only if
  an acknowledgement has been requested, which gave 85%.
- With the leader's control links delayed, every follower counted as frozen in turn, and restarts rose by half. No verdict now names more than a third of a stage at once.

With the credit fix, `--leaders --standbys --seconds 6` gives, for overlap, exact steps and `backprop`: 92%, 91% and 92% at 6 x 20 with five busy hosts; 89%, 89% and 95% at 6 x 4
with one; 80%, 85% and 98% at 12 x 2 with one. These shares of the lag-free rate have not been confirmed on workers with a core each.

## The floor of 20 replicas

A step costs each replica about six messages, and its critical path has four hops: weights to a relay and to a follower, and the sum back. In the
simulator that is 11 ms with one batch a replica and exact steps, and 6 ms with overlap, against 13 ms on machines. Neither the window nor the lead limit
binds there. Without relays the leader's link would take 10 ms for 19 copies of 50 kB. The simulator does not explain the rest, and nothing was changed for it.

## The rules of release 0.4.0

| Replica | Response |
|---|---|
| Slow | It returns its queued batches and stops relaying. The slow replicas get further batches only if together they add an eighth to the capacity. |
| **Stalled**: it does not answer while a step is late, or it is slow and one pass has lasted two batches of the fastest replica | The routing table names it, with the batches that the stage has accepted. Its senders give its other batches to the rest, and its group sends the pending sums to a new relay. The ledgers count whichever sum arrives first. |
| **Noisy**: its long stalls take a fifth more of its time than the stage's quiet replicas' | It neither leads nor relays. Noisy and slow replicas get no batches, and need no standbys, if five or more others, and a majority, have time for them. |
| Recovered | It gets its share with the next table. Shares are equal unless others are 10% faster. |
