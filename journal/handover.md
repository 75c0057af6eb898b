# Moving leadership in milliseconds

## Problem

A standby can take a slow stage's passes, but every step still goes through the leader. In the prototype, moving lag cost 3.2 times the
lag-free time with a slow leader, 1.24 times with a handover through a commit, and 1.11 times with a direct transfer. The prototype dropped
announced cuts and had no tests. The released handover took several ticks, and its predecessor claimed no term for 2 F. A killed leader
left a gap of 1.1 s, and a silent one 2.4 s.

## Handover

| Option | Result |
|---|---|
| Through a commit, without its delays | Kept for `backprop`, large stages and exits. The slow process encodes, hashes and copies a version and swaps the record, all while the stage stands still. |
| A direct transfer that the successor commits at once | The default. The slow process runs one turn. |
| The same, with unsaved steps passed along any number of terms, as in the prototype | Not built. Nothing would be saved while terms are shorter than a commit, and every step record would need a term. With the rule that a leader first saves what it got, a block has one. |
| The successor steps before its swap returns | Rejected: an election could claim the same term, and a tag would name two sets of weights. |
| The successor swaps first, and then asks for the state | Not built. It hides the swap, but needs a second turn of the slow process. |

Both kept options on 32 quiet cores, 24 x 1 under heavy-tailed lag, alternately, three runs each, before the fix of the slow predecessor below:

| | Seconds to loss 0.46 | Slowest 1% of steps | Held-out loss |
|---|---|---|---|
| Through a commit | 20.7, 20.7, 22.7 | 385 to 444 ms | 0.441 to 0.446 |
| Direct | 19.0, 19.5, 20.2 | 250 to 328 ms | 0.445 to 0.453 |

The lag-free time was 7.8 to 8.7 s. Medians of 178 direct handovers between healthy processes of width 32, in milliseconds from the
decision: state received 1.9, record read 4.1, term claimed 8.4, optimizer created 15.8, first step 21.8, state saved 53. Two thirds of
the optimizer's processor time were QR decompositions whose results the loaded state overwrote; they are now cached.

In the simulator, 3 x 3 with a handover of each stage requested every 0.3 s kept 12% of its goodput with the released handover, and 84%
with the transfer. At every 20 ms it kept 4% and 61%.

### What went wrong

| Symptom | Cause | Fix |
|---|---|---|
| Gaps of up to 1.5 s at 10 to 20 times slower | The predecessor held the open step's batches, and needed about eight round trips for its two new links | The successor treats a slow follower as stalled until it reports, so senders offer those batches again. In the simulator the gap fell from 0.83 s to under 0.1 s. Reversing the old links would save the handshakes; it was not built. |
| No step under `backprop` | Each leader handed over before its first step | It first steps, or waits a heartbeat |
| Batches never completed | Reports that arrived while the optimizer was created lost their completions, and the term ended before the next | They are kept |
| A lost copy of a pin was never repaired (by reading) | A repair needs two rounds, F apart, in one term | The schedule is transferred |
| A livelock on a slow network (seed 415) | The transfer outlasted F, and the predecessor claimed the term back | The successor keeps early joins while its leader is silent |
| Sums of rolled-back weights could be sent again (by reading) | A follower forgot its weights' term if a term gave it none, which was safe while every term started from a saved version | It keeps the term |
| Four passes a batch under `backprop` with a small buffer (seed 11705) | Each successor lacked the history and recomputed it | It then keeps the term until the common cut advances: 1.9 passes, and 2.2 times the goodput |
| A stall after a long transfer (seeds 13642 and 15046) | Reports on the link of an early join were dropped, with the batches that they returned | They wait for the claim |
| A stall under tree reduction (seed 14482) | A standby became idle while its relay held a sum | A relay keeps it awake |
| The audit took 11 s for 3,000 terms of 12 stages | It scanned all steps for each term | 0.3 s |

Every object of a leader restarts with the term. Any timer of about F in one of them never expires under frequent handovers unless it is transferred.

## Early election

The first design let the timeout follow the measured step time alone. A first pass that compiles, a model that is being built and a
garbage collection all exceed any multiple of it, and each false election rolls back steps. The native thread that answers probes during
a stall already tells a busy process from a stopped one, so a replica asks it. The timeout then needs to cover only that thread's delay
(up to 0.31 F) and the gap between two heartbeats, and rises with the step time and the commit period.

The claim swaps the revision that was read before the probe. So one isolated follower cannot depose a leader that reaches the store,
unless its probe is refused at once. For that case, a backoff after each early election was tried first. It either slowed the recovery from
repeated kills, or never grew. The backoff now applies to the deposed leader, which alone knows that the verdict was wrong.

| Longest time without a step | Killed | Stopped |
|---|---|---|
| 12 x 2 on 32 quiet cores, one run | 0.14 s | 1.03 s |
| The same, until the stage passed its earlier step | 0.65 s | 1.46 s |
| 2 x 2 on 4 busy cores, two faults | 0.07, 0.09 s | 0.94, 1.01 s |
| 3 x 1 with standbys, likewise | 0.10, 0.16 s | 0.80, 0.85 s |

With as many replicas as `durable_copies`, every copy was inside the stage, and a standby that was elected after the loss of the whole
stage waited for ever. The last copy now goes to the next stage if one of its disks answers.

With F = 1.5 s, a stopped leader costs 0.4 s of silence and a probe of 0.5 s. A shorter silence would need a store read and a probe from
every follower whenever a stage waits for input.

## The rules of release 0.4.0

1. In one turn, the leader sends its successor its unsaved state, step records, announced cuts and followers, and redirects all other replicas.
2. The successor raises the term by compare-and-swap, and steps on from that state. It routes batches to the followers before they have joined.
   Those that are slow keep only the batches that the stage has counted.
3. It commits the state at once, beside its steps. If it fails first, an election rolls the stage back to its saved version.

| Rule | Reason |
|---|---|
| A leader transfers no unsaved pin, and no unsaved step of an earlier term | Steps and checkpoints are saved however often terms change. |
| It first makes a step, or leads for a heartbeat. After a recomputation it waits for the next common cut | Handovers cannot stop the steps. |
| It waits until it has been slow for as long as the transfer would take | A large stage does not move for a short lag. |
| That wait includes its followers' handshakes, and doubles if the previous leaders were slow soon after their start | The role itself may overload a machine. |
| Under `backprop`, above 16 MiB of weights, and at an exit, it saves its steps first | The successor may have to recompute them, and neither process holds a further copy of a large state. |
| After a successor has failed to claim the term, it does not hand over for 4 F, doubled by each repeat | Each such failure rolls steps back. |
