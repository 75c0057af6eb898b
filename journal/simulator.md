# The seeded simulator, and the protocol bugs that it found

## Problem

P1 to P5 must hold under any interleaving of faults. Tests with real processes cover a few dozen interleavings an hour
and cannot repeat one. `protocol/` has no I/O and no clock, so it can run under a discrete-event simulator instead.

The first simulator ([below](#the-simulator-of-releases-010-and-020)) had no bandwidth and no long passes, and missed
every fault that real-sized stages showed. The second implements `Host` for the aligned engine. It was written
separately from the protocol that it checks.

```
python -m tests.simulation 0 20000 --processes 8   # a range of seeds
python -m tests.simulation 1234 --trace            # one seed, with every message and fault
python -m tests.simulation.throughput              # goodput with one impaired replica, against the fluid bound
python -m tests.simulation.scale 4x4 48x20         # traffic against size, then faults at each size
pytest tests/simulation                            # 300 seeds, planted bugs and scripted cases
```

[The next section](#twenty-thousand-seeds) has the current results. The one after it covers commit 128208e, the engine with routing tables, windows, provisional gradients and lending. The sections from
[Decisions](#decisions) on describe the aligned engine of commit 480e38d.

## Twenty thousand seeds

| Seed, and commit | Cause | Fix |
|---|---|---|
| 5202 at 128208e | Noise took a stage that was 5 times slower below the one threshold | It lags until it is below 1.5 ([lag-detection.md](lag-detection.md)) |
| 6918 at 128208e | After a leader's loss, batches ran with weights that were then rolled back: when their sums' link closed, when the lost replica's batches were rerouted, and when an assignment preceded the first sync | Sums stay pending until the next sync; no forward pass while the leader is overdue; assignments wait for the sync. A scripted case of 40 batches went from up to 114 passes to 95 with the first part, and 80 with all |
| 11286 and 16213 at 128208e | With more replicas than batches in a step, the table gave each its batches in bursts, and each burst got a whole window | Replicas take turns, and one without a recent batch does not overlap |
| 20396 and 3145, later | One replica's noise at the end of its warm-up made a healthy stage borrow | A stage's replicas count together, and one pass must be 3 times slower to mark an onset |

Any change of the protocol reshuffles the seeds, so the first three causes have scripted cases that fail without their fixes.

**Seeds 0 to 19,999 all passed** at da7df04, and again at 8c6814b, with 44,946 failovers, 7,780 checkpoints and 137 simulated hours.

A seed takes about 0.45 s of processor time. The profile is flat: most of it is the real protocol's ticks and messages, and the
invariants take 3%. The simulator was not made faster, since that would mean skipping ticks.

**A hung first pass** had been listed as a stall. It was one only in the simulator, which had no supervisor: on real workers the
watchdog restarted a hung first, second or third pass in 5 of 5 runs. A scripted case now runs the real watchdog. Until a pass has ended,
no other replica takes the batches sooner, since a first pass may compile for a minute. A worker that hung while it built its model did stall
for ever, and now restarts after 400 failure timeouts.

| Allowance in a run without failures | Now |
|---|---|
| A slow stage has a healthy period | Also run without one, if it is contended |
| Two terms for each guest | Removed |
| A missed cut for each overdue replica | Removed |
| A second pass of each batch after a handover, as at 480e38d | Removed ([moving-lag.md](moving-lag.md#a-move-of-the-lag)) |
| A second pass for each overdue replica | Kept; 18 of 3,646 runs need it. A pass longer than F and 4 times all before it cannot be told from a hung one |
| One missed cut under `delayed` with several replicas | Kept; 2 of those runs need it, and the exporter asks again. Holding the first stage until the cut is complete could deadlock after a failover, so it was not built |
| A second pass with one replica and a small buffer, after a restore or with uneven batches | Kept, since the buffer may no longer exceed its limit |

### Seeds that failed with store recoveries and departures

| Seed, at 79732ce | Cause | Result |
|---|---|---|
| 3650, 24116, 32694, 43779 | A replaced sole replica that the fault could not remove kept its slot for ever. It and the spare deposed each other whenever a step outlasted the election timeout. A real worker reads its slot's record and restarts as a spare | Model corrected (`tests/simulation/slots.py`); a test on real workers covers the eviction |
| 27924 | All three copies of a pinned common cut were destroyed, and the leader waited 10 failure timeouts for one | Open (570). The seed now draws other faults and passes |
| 41249 | A leader that was deposed during a pause ran its departed followers' batches before the store told it | It assigns nothing for one heartbeat: 46 passes instead of 70 |
| 37491 | An advance cut holds its step open without any checkpoint request | Checker corrected |
| 37249, 41143 | The stage was idle, not paused, since the previous stage had evicted its inputs | Checker corrected |
| 31791 | Clock rates of 1.25 and 0.84 made a ratio of step times of 2.5 measure 1.69 | Open (580) |
| 27195 | The first pass is not measured, so a stage that is slow from its start lags only after two | Open (581) |
| 42921 | The previous stage's step time had not yet arrived through the store | Open (582) |
| 44368 | After a restore of the store, each exit of a replica caused a replay to the one that exited next | A replica starts no pass once its leader's link has closed: 80 passes instead of 141 for 40 batches. Followers that exit before their leader still cost a replay each (583). Holding replays back while the store is silent would avoid that, but would stall a stage that loses a replica during an outage |
| 128074, at 750eb5e | Under `delayed`, the first stage had applied batches past a new cut, so it discarded the cut. A late sum then waited for the next step, whose batches the cut held back | The hold's timeout starts once the stepper no longer awaits the cut |
| 115393, at 750eb5e | For 4 s, a fault broke every link that carried one batch, five in each heartbeat, and each also carried another batch. The checker allowed a fixed six passes | Checker corrected: one pass, and one for each other incomplete batch on a broken link |
| 5451, at 979f403 | Under `delayed`, a later stage lost a cut with its leader, closed the step with a quorum, and waited for the next step. The first stage released a held cut only after a failover of its own | It reads every stage's term once a cut is overdue |
| 125106, at 750eb5e | Both stages had lost every copy of their pinned common cut, and waited 10 failure timeouts on slow clocks | The same as 27924 (570) |

### Seeds with standbys and direct handovers

Of seeds 800,000 to 801,999 at 776584d none failed, and of 802,000 to 804,999 at 0dd0721 four did. Of 805,000 to 806,999 at 517cea0 four did,
and none of the 1,156 seeds from 810,000 to 829,999 in which machines leave.
The first two rows are older seeds that still fail.

| Seed, and commit | Cause | Result |
|---|---|---|
| 202771, at 776584d | Two replicas that cannot reach each other depose each other, and each term starts with a recomputation. With the stall limit raised, the job finishes at 241 s | Open (660) |
| 633122, at 776584d | A stage is slow from its start. The checker's time for detection counts from the processes' start, and ends under 0.2 s after the chain's first pass | Open (580 to 582) |
| 803038, at 0dd0721 | The same, 0.2 s after the first pass | Open (580 to 582) |
| 804689, at 0dd0721 | **A saved version was lost.** 14 of 15 machines left. A leaving leader, which knew no staying disk, committed once more to three leaving ones. Each was listed in the previous commit, so it assumed that the next would also go to the staying disk, and exited | Fixed (695): that assumption needs a leader that stays. A scripted case lost the version in 20 of 30 seeds before, and in none after |
| 802860, at 0dd0721 | Near the job's end, an idle standby's offer rose to 0.79 against the leading standby's 0.67, so the stage had a second handover. The checker allows one | Open (696) |
| 804936, at 0dd0721 | A leader with passes 10 times as long, but without contention, handed over, as designed. Since eeae06f the checker allows that only under contention | Open, in the checker |
| 805207, at 517cea0 | With noisy passes and clock rates 30% off, a healthy stage measured 0.41 s a step against the previous stage's 0.15 s, and counted as lagging | Open (697) |
| 805332, at 517cea0 | With noisy passes, the first stage measured over 2.5 times the last stage's time, and got standbys as a bottleneck | Open (697) |
| 806559, at 517cea0 | After a slow leader's handover to a standby, its batches ran again: 77 passes for 65 batches. Why that exceeds the allowance for rerouted batches is not known | Open (698) |
| 806854, at 517cea0 | A standby took a slow leader's term, and passed it to the stage's healthy replica 0.2 s later, probably because others offered 0.8 against its 0.67 | Open (696) |

Seeds 30195, 41801, 125106, 690190 and 701285, which had failed earlier, pass at 776584d. That may only reflect a reshuffle.

### Causes of the remaining waits

| Issue or seed | Cause | Result |
|---|---|---|
| 660 | A replica without a link to its leader took a long step for isolation | A leader that holds incomplete batches and reaches the next stage gets up to 16 times the timeout. Six jobs had 7 to 10 terms, and two of them stalled; now each has one term, and takes 75 to 123 s instead of over 200. Counting its forward passes instead left up to 5 terms, since a stage idles for a round trip. |
| 696; 2000690 and 2003039 at d888251 | An offer changes with its process's first measurement, and 15% more displaced the leader | A leading standby yields only to a spare or twice its offer. |
| 697; 2000754 at d888251 | A stage that waited for its links measured as a bottleneck from two passes | It must also be 40% busy, for four steps. False verdicts remain with passes of 1 s that vary 19-fold. |
| A stage that was slow from its start | Its replicas got no share beside the standbys, so their capacity never changed | They get a trial after 32 F without a pass, and a new median corrects the mean of the earlier passes. After 15 s at 5 and 12 times slower, the standbys ended after 39 and 42 s. Before, they stayed for over 200 s; with the trial alone, 38 and over 100 s; with the median alone, over 200 s. |
| 2401580 | With explicit limits, the window closed during each trial of replicas that were still slow | The stage lags for 8 steps, and at least F / 2, after its standbys have left. |
| 2401551 | The coordinator died after a recovery, and the others then waited for a disk of the pending roster | Workers that saw a recovery end need no check of the store. |
| 2100088 | The simulator called `prepare_exit` outside the control thread, so an event interrupted it | Model corrected |
| 698; 2603046 | A slow replica's feedback for one batch arrived before a deferred sum of 45 batches that also had it | Open. A batch that was taken from another replica would need a sum of its own. |
| A gap of up to 0.66 s between saves under `backprop` with continual handovers | A new first-stage leader had no history limit until its second poll | 0.07 to 0.11 s in 8 seeds |
| 583 | | Open. It repeats passes in a term whose steps the recovery discards anyway. |
| 500, 502 | Each is identical to a history in which continuing would lose steps or take over another run | They stay. |

Four checks contradicted the documented design, and were changed:

| Check | Before | Now |
|---|---|---|
| A second term without a failure (804936) | Allowed if any replica of the stage is contended | Allowed only if the slow replica is the first leader, and is contended or has peers to be compared with |
| The time to detect a stage that is slow from its start (580 to 582) | From the start of the processes | The same time, from the stage's first pass |
| Standbys without a slow replica (2000638) | Never | Only at the first of two stages, if the clock rates can turn its ratio of 2 into 2.5 |
| The simulated operator accepts `--accept-loss` (ecadeb52, b02fbd5, e1c76e27) | Only after the loss of a quorum | Also if restarted disks, which may be snapshots, complete that quorum |

A fifth change allowed the other batches of a refused feedback sum to run again (698; 2001319). It hid that bug, and was removed.

A model that wrote none of the four reviewed them by reading. All follow the documents, and none touches a check of saved data: after an accepted risk, every saved step is still required.
The last one repeats the product's rule, so the simulator cannot find that this rule waits too often. Only the scripted cases in `test_rollbacks.py` say when no operator may be needed.

### Seeds after the check of a cold start

The goal of 100,000 seeds without a failure is not met. Of 22,200 seeds, 31 failed, and none of those lost or repeated a saved step. A run that was stopped has
a few more seeds than its row counts.

| Commit | First seed | Seeds | Failed | Causes |
|---|---|---|---|---|
| d888251 | 2,000,000 | 4,000 | 5 | 696, 697, 698 |
| Just before 61fd60b, and 61fd60b | 2,100,000; 2,200,000 | 2,000 | 6 | 696, 697, and three faults of the model or its operator |
| With the trial of a check for active standbys | 2,300,000 | 1,500 | 3 | That check |
| b02fbd5 | 2,400,000 | 3,000 | 4 | 697 twice, 2401580 and 2401551 |
| fad26de | 2,600,000 | 4,000 | 2 | 698; 2603969, probably 697 |
| 4d464e0 | 2,700,000 | 1,100 | 7 | A standby that had returned its only batch never became idle. Fixed |
| 2e8bf92 | 2,800,000 | 3,000 | 1 | 2802321, a time under P4 with 15 batches whose passes vary 19-fold. Not examined |
| 3946973 | 2,900,000; 3,100,000 | 2,400 | 3 | The next table |
| 08604bd | 0; 3,200,000 | 1,200 | 0 | |
| 545ff94 | 4,000,000 | 1,600 | 1 | 4001075, 88 forward passes for 43 batches among handovers. Not examined; it passes with later random draws |
| A draft of e1c76e2; 4b8c46e; 5b27314; d5a3900 | 4,001,600 | 800; 600; 200; 800 | 0 | |

| Seed, at 3946973 | Cause | Result |
|---|---|---|
| 2900653 | A successor's claim timed out but landed, and it then waited for itself for ever | Fixed |
| 3100028 | After a pass had hung for 80 s, a sole replica did not close the job's last, partial step within 20 s. It waits for one batch at its measured speed, and finishes after 36 s | Bug 721 |
| 3100479 | With `durable_copies = 1` and two stores at once, the only holder ran a cold start's recovery on the old one. Its epoch is then above the new store's, which the product reports with the remedy `kinetic recover --force`. The simulated operator does not apply it | Open |

A seed takes about 0.8 processor seconds. The profile is flat: no function has over 4% of the time. The same 12 seeds took 10.3 s on CPython 3.11 without
profile-guided optimization, 9.2 s with it, and 9.0 s on 3.14, with equal statistics (one run each, on a busy machine).

### Seeds at 90424676

Of 5,400 seeds from 7,000,000 on, 600 of them with rollbacks and 600 with forks, 5 failed. None lost or repeated a saved step.

| Seed | Cause |
|---|---|
| 7000810, 7004110 | A slow leader's term passes through a standby (696). |
| 7005322 | A healthy leader with noisy passes measures 3.3 times slower, and hands over (697). |
| 7000383 | 85 passes for 82 batches after a slow leader's handover, as in seed 806559 (698). |
| 7003749 | The checker refused a lost branch (1361). |

### Seeds at 90d1e309

Of 20,000 seeds from 7,200,000 on, 3,000 of them with rollbacks and 3,000 with forks, 4 failed. None lost or repeated a saved step.
Seed 7203874 is bug 1580. 7205096 and 7208238 reached term 3 without a failure, as in bug 696, and 7213897 ran 99 passes for 96 batches, as in bug 698; those three were not traced.

## Routing tables, windows, provisional gradients and lending

Commit 480e38d passed 20,000 seeds and still stalled for ever on a hung pass and on a partly partitioned leader. The
simulator had no fault that leaves links open, and its progress check was satisfied if *any* stage saved *anything*.

| Addition | What it does |
|---|---|
| Faults that close no link | A pass or a step that returns late, a pass that never returns, and a held interpreter lock. In a fifth of the seeds with short passes, every pass holds the lock. |
| Other faults and jobs | The partial partition, a slow stage, arbitrary loans, uneven stash sizes, predictors without trust, single faults of 10 and 40 failure timeouts, and lag that moves while other faults occur. |
| Recovery bound | Without an active fault, a batch must complete at *every* stage within 12 failure timeouts plus the time of the work. The fault's duration is not part of it. On 480e38d, 3 of the first 600 seeds showed both stalls. |
| Window | Once detection has had its time, no sender reports `window` in front of a cut-off or slowed stage. Without lag, no stage starts a step more than a window ahead of the next one, so a backlog must drain. |
| P2 | Every counted true gradient has its own tags. The batch is confirmed once, with the tags of one of them, which name saved versions. Every field of `Arrival` is recomputed from the fake optimizer's state. |
| Buffer | Strict, except for a single batch that exceeds the limit by itself. With uneven batches the running pass is left out, since its size is not known before it ends. |
| Cuts | No stage ran the step before an exported cut on inputs from weights more than 50 steps after it. The real exporter runs against the simulator, and must request another cut. |
| Steps | Without a failure, the job makes exactly its number of steps. |

### Bugs

The new protocol passed 495 of its first 500 seeds, and one of the five was a checker's error. Random seeds found only four
of these thirteen bugs. Scripted cases with a bound on time found most.

| # | Bug | Found by | Fix |
|---|---|---|---|
| 1 | Deadlock: later batches held a hop's credit, so the replay that they waited for was never sent. Pulls used to hide this | 4 of 500 seeds | an earlier step needs no credit |
| 2 | Replays starved for 125 steps, because an update that was already due still counted as open | the pinned-cut case | alternate once the share is complete |
| 3 | A cut was pinned although a part of its step was replayed long after it: one fresh batch announced it | the same case, with the new checker | every batch of the step must announce it |
| 4 | Passes of 10 s that hold the lock caused 173 elections and no step | a scripted case | a leader that is still heard gets four of the longest passes more |
| 5 | A follower that lost power stalled its stage for 1.11 s against a limit of 1 s, since steps now close by count | the gap test | a silent replica is overdue |
| 6 | The first leader dealt the first steps to itself, so a hung first pass stalled the job | a scripted case | it awaits its replicas for a failure timeout |
| 7 | The routing table gave a slow leader too few passes for it ever to hand over | the handover case | also hand over after five failure timeouts |
| 8 | A replica ten times slower got 1 batch in 48, fell 25 steps behind, and held its stage to 66% | the relay test | its capacity counts half. Not waiting for it at the relay, the first guess, gave 65% |
| 9 | The router divided by zero when every replica was lent | 10 of 600 seeds, and real workers | lent replicas serve if no other can |
| 10 | Steps merged without a fault: 33 for 40. An update that awaited credit took the next step's batches, and a paused leader kept adding | real workers; 6 of 700 seeds once it was checked | both wait |
| 11 | After a rollback, a replay's gradient reached the optimizer in one sum with new ones, and only the replay's tags were saved | a review by another model | both sets of tags are saved. The mixed sums remain; see [below](#two-replay-loops) |
| 12 | With a commit period of 20 durations, a stage with steps of 1 s saved nothing for 20 s | 1 of 3,000 seeds, and eight scripted cases | back to 4 |
| 13 | A relay's sum could exceed a step, which merged two | 2 of 4,000 seeds | it is split |

Bug 11 passed because the checker had been written from the design, "the gradient that was counted last", while the rule
kept the first. A checker must follow the promise instead.

With fixes 5 and 8 and the routing table, the three relay cases that were expected failures pass with their limits unchanged.

### Two replay loops

The first fix of bug 11 was exact: a replica skipped the gradient of a batch that was already counted, and the leader refused
a sum that held one anyway. It passed 1,500 seeds, and on 48 x 20 machines one handover then caused 55,000 restarts a second
without end. A refusal restarts every batch of a relay's sum. Each replay passes every stage, on other replicas that do not
know yet that the batch is counted, so in a long chain one refusal causes more than one. The seeds have at most 5 stages and
6 replicas, where the loop dies out. Six simulated shapes of up to 16 x 6 did not reproduce it either. It was reverted.

A slower loop remained on those machines during lag. The likely cause was the same, for batches that were already confirmed.
It shows in the simulator once confirmations and syncs are 0.3 s late and a hop's links break, on 5 x 5:

| The leader refuses a sum of true gradients with | Restarts at the first stage, of which the fault causes 75 |
|---|---|
| A counted batch, which replicas skip if they know of it | 114 |
| A confirmed batch | 359 |
| Nothing; any counted gradient's tags confirm, and a lost interim sum restarts nothing | 77 |

The last is the default, and its three parts were not measured separately. The price is that P2's "exactly once" holds for
confirmations and for the total weight in the bias, but not for each gradient of a sum that holds a repeat. Skipping known
repeats at the replica without any refusal would make those rarer. That was not tried.

### Results

At commit 07ce15d, 9,400 of the seeds below 12,000 were run to the end, and some more in ranges that were interrupted. **Three
fail, and their checks are unchanged.** None loses or repeats an update.

| Seed | Failure |
|---|---|
| 5202 | With pass times that vary 19-fold, a stage that is 5 times slower ceases to count as lagging, and its window binds |
| 6918 | Under `delayed`, one lost leader costs two replays, one when its links close and one for the rollback: 88 passes against a bound of 80 |
| 11286 | After a cut-off, a stage starts a step 7 ahead of the next one against a bound of 6, with 3 replicas and one batch a step. The cause is not known |

One simulated run of 48 x 20 with 40 faults passed at e578d34, with 1.08 forward passes a batch. It did not show the replay loop.

Held-out loss on real workers, 4 x 2 with a fault every 10 s, over that of the same seed without faults:

| Commit | Seeds | Median | Worst | Worst checkpoint over the mean of its neighbours |
|---|---|---|---|---|
| As documented at 480e38d | 10 | +4.6% | +17% | |
| b8d2e54 | 10 | +0.15% | +1.17% | +2.0%, of 275 |
| 07ce15d | 3 | +0.21% | +0.48% | +0.8%, of 108 |

### Changed tests

| Change | Why |
|---|---|
| The slow stage becomes slow after two thirds of a job that is three times as long, without lending, and the bound allows for detection | A stage that was always slow is not lagging, so its window binds by design |
| The restart at K slows its last stage after 2 s; the contention test on real workers waits for 2,000 steps first | The same |
| Alignment counts batches, and allows weights one step old with several replicas | Steps close by count and overlap. One replica and `backprop` stay exact |
| Behind a cut-off, a stage may wait on its window if a later one has reached K or its buffer's limit | That is how pushback now travels |
| A run without failures may repeat work for an overdue replica, if some pass can take four times as long as another | That is the remedy for a hung pass. It also makes `backprop` inexact for those batches |
| A restore or uneven batches may take two passes a batch with one replica and a finite buffer | The buffer evicts for an earlier replay, or to keep its limit |
| `delayed` with several replicas may miss one cut | Its terms announce the cut after later passes have begun. The exporter asks again |
| The 90 s cut-off has 5,000 microbatches for 3,000 and K = 2,000 for 1,000; the slow handover has 120 for 40 | The job ended before the part under test |
| A spare or a restarted machine takes only a vacant slot | Further slots now belong to guests, which the `loan` fault covers |
| The audit and the checkers count a true gradient after its confirmation as a repeat, not as a violation | See the replay loops. The planted bug that skips the ledger is now caught through `Arrival` |
| On real workers, one replica of the paused stage must be full, not both | Shares are unequal. Every buffer must be within its limit |
| Two planted bugs run on other workloads | Overlap and steps by count hid them in the old ones |

### Found and not fixed

- One full buffer pauses its stage, and shares follow speed. On real workers under contention, the other replica of two held
  7 to 90% as much, so an outage can use less than the stage's total buffer.
- If the very first pass of a stage hangs and no other replica gets a batch, nothing is overdue, and only the watchdog ends it.
- A slowdown without contention that covers half of a replica's passes becomes its usual speed, and the window closes.

## Decisions

- **Sizes are virtual.** A `Blob` has a length and a value but no bytes, so a 1.2 GB version file costs nothing to
  simulate. The rest of each message still passes through the real codec.
- **Bandwidth is fluid.** A machine's transfers above 128 KiB share it equally, each way, and version files use the same
  links as weights and terms. The first model took turns in four chunks a message. A 300 MB chunk then held a 4 MB batch
  back for 6 s, which TCP would not do, so it was replaced.
- **Heartbeats are not events.** After each pause, death or partition the network derives which ends hear their peers,
  and starts or stops their timers. A blocked direction keeps its queue, as TCP does, and delivers it if it heals in time.
  Links lose nothing else, so the old message faults became delays and resets, also of one message type.
- **Passes and steps are jobs on two queues,** of 1 ms to 10 s. In a third of the seeds the control thread collects events
  before it calls `advance`, as the runtime does.
- **The checkers still read the model, not the ledgers,** and count memory by reference: stashes, outputs, gradients,
  versions, queued terms and optimizers. The garbage collector is off, so a reference cycle counts as a leak. The buffer's
  bound is now the limit plus one batch and its version, without the extra step.
- **A seed's cost is capped** at about 250 simulated process-seconds without faults, because ticks dominate. A job with
  10 s passes has three steps. About a quarter of the seeds have long passes, long steps or large stages.
- **Each run is audited** by `kinetic audit`'s code, which must find nothing. That checks the audit for false alarms across
  failovers, restores and interim gradients.

| Kind of run | Checks, besides P1 to P5, alignment, bounded queues and leaks |
|---|---|
| Random subsets of 25 fault types, also from ledgers of 0.2.0 and after restores with other replica counts and step sizes | Progress after the faults; a pending checkpoint is served; repeated work is bounded by the number of faults |
| No failure, with or without a slow replica | No election and no missed cut; exactly one forward pass a batch (two with a finite buffer or a small K and several replicas); step t is its batches where the quorum is the whole step |
| One long cut-off | The earlier stages stop only at K or a full buffer, and name that limit |
| One stage 5 times slower throughout | The earlier stages take at most 1.25 times as long as without it (1.75 with interim passes) |
| One replica broken in one of nine ways, or up to three blocked pairs, until the end | The job finishes while the fault lasts |

Each of 36 planted bugs is reported by the checker that it targets, and four more break an invariant.

## Bugs

On its first run, the untested protocol passed 112 of 120 seeds. One bug lost feedback (7) and one lost step records
(3). The others were in liveness, bounds and speed. No run lost or repeated an update, or exceeded K.

| # | Bug | Found by | Fix |
|---|---|---|---|
| 1 | A stage of 0.2.0 at K whose next step was already fed back waited forever, since only later steps had feedback to give | 4 of 600 seeds | at K, the step limit reaches the first batch that is not fed back |
| 2 | A closed relay, and a closed leader, kept terms and the optimizer until a garbage collection | the leak check; for the leader, reading | `close` releases them |
| 3 | When merged steps reached a cut early, the pin replaced a commit in flight, whose records were lost | 2 of 1,500 seeds | any step that would pin waits for an idle committer |
| 4 | A lone leader resigned during every commit or load longer than four failure timeouts, if one attempt had failed before it: 128 terms without a saved step | 3 of 1,500 seeds, all with large stages | a stall lasts until the newest failure, not until now |
| 5 | `Cancel` returned a batch's credit while it was still queued, so restarts filled a slow link | the link bound, 1 of 1,500 | only the receiver returns credit |
| 6 | A change of relay, as when replicas start one by one, closed a link with terms on it; a relay without a group received every version | the replay bound, 1 of 1,500; reading | drain first; close an empty relay |
| 7 | **P2:** a later stage that pinned a cut before the first stage lacked feedback that the first stage's pin counted as complete, so a restore never replayed it | 1 of 4,000 seeds | `restore.py` intersects the ledgers |
| 8 | A leaving or loading leader refused terms, and each refusal restarted the attempt from the data: 103 forward passes for 7 batches | the replay bound, 1 of 3,000 | the terms wait |
| 9 | A full buffer with an empty inbox reported no reason | the cut-off check, 1 of 3,000 | report whenever nothing can run |
| 10 | A slow first leader saw its successor's link close, took that for a death, and assigned itself every batch, complete ones included | the goodput table: 7% | an offered handover is final; attempts of complete batches are dropped |
| 11 | A successor that could not claim the term left the stage paused for good | reading, while fixing 10 | resign a failure timeout after the offer |
| 12 | Replays held an open update back, and starved backward passes | the trace of 10 | a replay closes the update |
| 13 | Ties always gave a step's extra batch to the same replica | the goodput table: 55% | ties take turns |
| 14 | A leader that alone could not reach the borrowed disks kept its term, because it had followers | a broken-replica run, 1 of 2,000 | resign if this term has committed before, so that a failure of all disks costs one election |
| 15 | Under `delayed` the last stage merged steps (68 for 116) and missed cuts | a run without failures, 1 of 2,000 | it has no delay, so it is aligned |
| 16 | After a death at the first stage, no step was made until the whole backlog had been replayed | the ported gap test | alternate, while the buffer holds both |
| 17 | A leader's death stopped saving for 3.1 to 3.75 s: followers watched the head only after the link had closed, and the new first leader waited for its dead predecessor | the ported gap test | watch once syncs are late; a claim removes the dead leader from the head |
| 18 | One commit that waited for a dead disk quadrupled the next commit period | the ported gap test | use the shorter of two durations |
| 19 | A snapshot that became unreadable was retried forever | reading the runtime; now a fault type | the leader resigns. A newer snapshot would have broken a pin, and repeated snapshots would fill the disks |
| 20 | A silent replica of the first stage that held more of a step than the quorum can spare stalled it until its link closed: a gap of 1.1 s | the gap test, with three batches a step | deal its unaccepted batches again after three missed reports |
| 21 | A full buffer gave up later batches for any straggler | reading | only if it holds nothing that can drain. Of 268 fault-free runs with small buffers, 17 repeat a pass instead of 21 |
| 22 | Under `delayed`, a contribution could span two steps, even with one replica | the exactness check | send it before the next step's first pass |
| 23 | A first commit that had waited for other stages' disks reported a stall while its copies progressed | a real run | report only recent failures |

Fixes 10, 12 and 13 were measured together. They raised the first stage's share of the fluid bound with a slow leader from
7% to 94% (2 replicas, 8 batches a step), and with a dead replica from 55% to 82% (8 replicas, 8 batches).

## Goodput with one impaired replica

Four stages, passes of 10 ms, small weights, one seed each; the share of the impaired stage's remaining capacity, measured
over 8 s, from 4 s after the impairment, at commit c015e2f. Each cell is for the first stage / a middle one.

| Replicas | Batches a step | Healthy | 2x slower | 10x slower | Leader 10x slower | Killed | Paused |
|---|---|---|---|---|---|---|---|
| 2 | 2 | 92% | 92 / 92% | 96 / 94% | 98 / 95% | 97 / 96% | 97 / 96% |
| 2 | 8 | 95% | 97 / 98% | 98 / 96% | 94 / 98% | 98 / 95% | 98 / 96% |
| 4 | 4 | 93% | 82 / 83% | 81 / 87% | 80 / 88% | 89 / 90% | 90 / 89% |
| 4 | 16 | 96% | 93 / 93% | 96 / 96% | 94 / 97% | 96 / 99% | 99 / 99% |
| 8 | 8 | 93% | 77 / 79% | 79 / 78% | 78 / 78% | 82 / 81% | 83 / 79% |
| 8 | 32 | 98% | 94 / 92% | 93 / 90% | 96 / 92% | 96 / 92% | 96 / 92% |

Found and not fixed:

- The share of a replica that is slow but still reports is not run again elsewhere, so a checkpoint's step and the last step
  wait for it.
- A relay's and the leader's grace periods add up. With one replica dead or slow, a tree gets 70 to 77% of the rate of
  leader reduction. The review below has the figures against the healthy rate.
- Under `delayed` with several replicas, or while `max_unsaved_steps` binds, the stages before the last merge the terms of
  several steps. Only K and the buffer limit their lead.
- A small buffer that is full of later steps still gives them up for a straggler, without any fault.
- A new chain starts from its end, so P4 does not cover a stage that is absent before the first step.

## Wrong guesses and corrected checks

- Random seeds found none of 10, 13 and 16 to 18, which break no promise. They took a throughput table and the old timing
  tests.
- The quorum check flagged a step of stragglers that completes a checkpoint whose own step had its quorum early, under
  `delayed` or after 0.2.0. That step is required, and only it is now exempt.
- The cut-off check blamed a stage that lacked a batch which the previous stage had applied and then given up. That stage's
  full buffer was the declared limit, and the check now accounts for it (seed 11834).
- That correction was too narrow: seed 19637 had accepted stragglers and lacked its next step. The check now asks whether
  the batches that the previous stage can still send make a quorum.
- Under `delayed`, exact steps are required only with one replica and no pause.
- The test of a slow handover first allowed 1.5 passes a batch, and a later handover took 1.8. It now allows 2, like any run
  with one handover, and a planted copy of bug 8 still fails it.
- The simulator let a copy read the leader's durable file when its snapshot was gone, which the runtime does not do.
- Two simulator errors looked like protocol stalls: a slow disk that outlasted its fault by two minutes, and a killed
  process whose links closed only by silence.
- Two blocked pairs can split both stages of a 2 x 2 job. No head then lists the other two workers, so their disks are not
  borrowed, and three copies are impossible. Those runs now ask for one copy fewer for each pair.

## Independent review of the changed tests

By a model that wrote neither the engine nor the tests, against release 50aaeb8.

**One replacement hid a regression.** The test of a failed relay was not new. The release required 70% of the tree's own
healthy rate, with 6 replicas and 12 batches a step. The port compared with impaired leader reduction on 9 replicas, and its
bound fell from 0.8 to 0.6, which is about 45% of the healthy rate. The release's workload on the aligned engine, one seed:

| Share of the healthy rate | Killed | Power loss | 10x slower | No link to other followers |
|---|---|---|---|---|
| Tree | **68%** | **68%** | **55%** | 95% |
| Leader reduction | 70% | 74% | 72% | 102% |
| Tree, with the relay's grace ratio at 0.25 | 70% | | 64% | |
| Tree, with no grace at the relay | 76% | | 74% | |
| The release: tree | 93% | | 103% | |
| The release: leader reduction | 81% | | 78% | |

The healthy rates have risen by a quarter, so in batches a second only the tree has lost: 173 became 159 after a kill, and
191 became 128 with a slow relay. Leader reduction went from 161 and 155 to 177 and 181.

Most of the loss is alignment: 5 replicas need three rounds for 12 batches, where 6 need two. The rest is the relay's
grace period. Without it a relay passes the first update on alone, which defeats the tree, so that is no fix. The release's
test is back unchanged, with its three misses marked as strict expected failures. **This is open.** It costs time only, and
the tree is off by default. The comparison with leader reduction now requires 0.7.

| Change | Was the test wrong? | Verdict |
|---|---|---|
| A slow handover may take 2 passes a batch, not 1.5 | Yes: a handover repeats every unfinished batch once, and in this short job that is most of them | Sound, and below the release's 2.5. Seeds 0 to 7 take 1.55 to 1.85 where a handover occurs, and 2.5 to 96 with bug 8 planted |
| The quorum check exempts a checkpoint's stragglers | Yes, by reading | Narrow: it needs a request, and a step that completes a prefix. The planted quorum bug is caught |
| The cut-off check asks whether the available batches make a quorum | Yes, by reading | Sound, but no planted bug reached the new branch. Now one does: stage 1 stops early behind a full buffer, and is reported |
| Exact steps under `delayed` only with one replica | It asked for more than is promised | Accepted. P1, the quorum and the lead of K are still checked |
| "A saved cut becomes a checkpoint" became "a request is served" | The cut is no longer saved before its pin | Looser: a repeated request hid a forgotten cut, which only real processes found. A scripted case and a planted bug now require the pinned cut |
| A restore's unsaved steps: exactly 2 became 0 to 2 | Yes: the restored steps now count as unsaved | Now exactly 0, and a planted bug shows that the case still reaches the limit |
| Early completion may be reported as P1 or P2 | No | Both are required again |
| The 90 s cut-off had slower passes, fewer batches and no buffer limit; the double restore had twice the batches | No | Both pass with the release's values, which are back |
| The stall timeout grows with the remaining work | Needed for long passes | Still 20 failure timeouts at the default 120 and at 400 microbatches; 49 s at 2,400 |
| The buffer's bound, staleness and repeated work without faults | | Stricter than the release's, except that a finite buffer with several replicas may take 2 passes a batch under every rule, where the baselines had 1. That is the eviction listed as not fixed |
| Dropped: the tests of slices, resent weights and the `backprop` eviction | Their mechanisms are gone | Accepted |
| Planted bugs run on a fixed scenario, not on `run_seed` | | Thirteen of them were also planted under `run_seed`; each was reported by seed 23 |

## Results

| Commit | Seeds 0 to 19,999 | Faults | Failovers | Checkpoints | Restores | Simulated hours |
|---|---|---|---|---|---|---|
| e6e621f | 1 failed, through the cut-off check's error above | 131,827 | 51,366 | 8,878 | 3,733 | 138 |
| c015e2f | **None failed**, in 471 s on 12 cores | 136,965 | 52,823 | 9,268 | 3,944 | 140 |
| 8431a04, with early gradients in half of the `synthetic` seeds | **None failed**, in 551 s on 8 cores | 138,359 | 53,372 | 9,504 | 3,907 | 139 |

The scale run at c015e2f, one seed a size, with the earlier simulator's method (below). All finished with their checkpoint,
no violation and a clean audit. 48 x 20 was stopped after 580 s of wall time, and has no result.

| Stages x replicas | Batches/s | Messages sent/s, follower | Leader | Store reads/s | Keys read/s | Swaps/s | Failovers | Forward passes per batch and stage |
|---|---|---|---|---|---|---|---|---|
| 4 x 4 | 46 | 59 | 102 | 8 | 24 | 16 | 9 | 1.36 |
| 48 x 4 | 50 | 69 | 106 | 96 | 287 | 193 | 30 | 1.40 |
| 6 x 20 | 235 | 54 | 383 | 12 | 24 | 24 | 9 | 1.38 |

## Not covered

- Handling a message takes no time, and passes and steps do not compete for a core.
- A spare takes a free slot without the replacement timeout.
- Slot claiming, the transport, the disk code and the exporter are replaced by fakes. Spilling is only a success or a
  failure. A restore of a drained checkpoint, which renumbers the batches, is not simulated.
- Ledgers of 0.2.0 are generated, not produced by its code, and never leave a stage at K with no feedback outstanding.
- The faults never destroy the last copy of a head or of an unexported pin.

## The simulator of releases 0.1.0 and 0.2.0

Its code is at commit 50aaeb8.

### Decisions

- **The checkers read the model, not the ledgers.** Each fake optimizer state is an immutable node that names its
  parent and the terms that went in; each gradient names the states that it passed through. When a head reaches the
  store, the checker decodes the file that was fsynced and walks from its state back to the previous head's. Ledgers,
  tags and step records are compared against that walk. Auditing the step records alone would have been shorter, but
  it would trust the code under test.
- **Memory is counted by reference.** A fake stash counts itself until it is garbage, so P4 and the leak check do not
  use the replica's own byte count. The bound is `buffer_bytes`, plus the batch that crosses it, plus one step's batches.
- **Many small runs.** A seed draws 1 to 5 stages, 1 to 4 replicas, a rule, up to 300 batches, the limits, and a random
  subset of 20 fault types. A subset lets one type dominate a run. About 8% of seeds have no failure (replay check),
  5% one long cut-off (P3 and P4 reasons), and 6% a leader that stays broken until the job ends.
- **Messages pass through the real codec**, and links are FIFO unless a fault says otherwise.
- **Regressions are scripted, not pinned seeds.** Any change to the protocol or to the fault list reshuffles all seeds.

### Bugs

No run ever lost or repeated an update, mistagged a gradient, exceeded K or pinned an inconsistent set. All bugs were
in liveness and bounds, or crashes. Each has a test that fails without its fix.

| # | Bug | Found by | Fix |
|---|---|---|---|
| 1 | With fewer than ten batches to a buffer, batches above a cut overran the reserved 10%, and a replay below the cut waited forever | reading, then a script | one batch below the cut may always exceed the buffer |
| 2 | Under `backprop`, every duplicate of an old step bypassed the buffer limit | 3 of 2,000 seeds | only the oldest step may, and no duplicate |
| 3 | Each upstream restart got a new credit window, so a blocked stage's inbox grew by 32 batches a restart | reading, then a script | discard the batches of a superseded or long-silent session |
| 4 | At K, a duplicate retried its refused feedback forever, which kept the restarted attempt in the inbox | 1 of 2,000 seeds | restart duplicates together |
| 5 | `max_unsaved_steps` did not apply before the first commit of a restore | 1 of 2,000 seeds | count from the loaded step |
| 6 | A leader that could receive and reach the store, but not send, kept its term forever | broken-leader runs | only followers that hear it count; a lone leader commits even when idle, which tests its links |
| 7 | A leader cut off from the store alone stalled its stage, because followers that hear it never poll | reading, broken-leader runs | its `Sync` says so, and followers then poll at a sixth of the usual rate |
| 8 | Under `backprop`, each rollback downstream added another whole step above the buffer | 1 of 5,000 seeds | evict the later step |
| 9 | If loading the head took over four failure timeouts, every new leader resigned first | reading, then a script | the timeout grows with each term that commits nothing |
| 10 | Superseded attempts ran on and were themselves replayed, so n failures behind a backlog cost up to 2**n times the work | the 48 x 4 scale run | a probe's ticket list cancels them, hop by hop |
| 11 | The pacer raised `ValueError` when no head listed a replica, as happens just after failovers | 1 of 1,000 seeds, and the CI seeds | a default utilization |

For 7, an unconditional `Handover` would have been shorter, but every stage would then fail over after each outage
of the whole store.

Fix 10 by itself, on 16 stages x 2 replicas and 400 batches (one seed each; forward passes per batch and stage, and
simulated seconds to finish):

| Faults | Before | After |
|---|---|---|
| Six crashes, no backlog | 1.31, 28 s | 1.34, 28 s |
| Six crashes behind a 20 s cut-off | 2.75, 91 s | 1.70, 45 s |
| 40 random faults | 2.19, 92 s | 1.76, 49 s |
| 40 other random faults | 2.62, 68 s | 2.20, 48 s |

### Wrong guesses

- The first 4,000 seeds found almost nothing, because a job ended after about five faults on average. Longer jobs, crash
  loops and faults on one message type found 4 and 5.
- "Progress once faults stop" cannot find 6 or 7, since healing ends the stall. That took runs in which the fault stays.
- Random seeds missed 1 and 3, which need three particular events in order. Bug 10 broke no checker at all; it showed only as an odd cell in a table.
- Two checks were wrong and were replaced. The first required exact `backprop` gradients under faults. A replay passes
  through stages that have already stepped, so that holds only without failures, where it is now checked for every
  stage of the gradient. The second allowed 3 forward passes a batch under `synthetic` and 1 otherwise, and forgot that
  a slow leader's handover redoes its unsaved steps. It now allows 1 for the baselines, 1.5 for `synthetic`
  (1 + replicas under tiny limits; K = 2 with four replicas measures 2.9), and one more after a handover.

### Independent review of the two replaced checks

**`backprop` exactness.** The old check required a stage's own forward pass to use the weights of the step before, in
every run. It was wrong: of 500 `backprop` seeds among 0 to 2,999, 14 break it (seed 592, for one), because a replay made
with newer weights is retried after a rollback. In 204, a later stage's weights were newer. None used *older* weights.
The replacement was not as strict, since it checked nothing under faults or with a slow replica. Now older weights at any
stage are a violation in every run, and newer ones until the first handover of a run without failures. A planted bug
(no barrier, with lost `Weights` messages) is caught only by the new part.

**The replay bound.** Measured on 4,000 runs without failures, half with a slow replica (`draw_scenario(Random(seed))`,
a slow replica on odd seeds). The old limit of 3 under `synthetic` was wrong only with four replicas and K of 2 or 3,
which reach 3.75. The replacement was looser than needed: up to 6, for any K below 100, and at every stage after a
handover anywhere. It is now per stage, a handover counts only from its stage on, and it exceeds the old 3 only in that
one case.

| Forward passes per batch | Bound | Highest | Bound after a handover | Highest |
|---|---|---|---|---|
| Baselines | 1 | 1 | 2 | **2.13** |
| Normal limits, one replica / several | 1 / 1.5 | 1 / 1.25 | - / 2.5 | 1.91 |
| K from 8 to 99, few unsaved steps or a small contribution age | 2 | 1.99 | 3 | 2.70 |
| K below 8, one replica | 2 | **2.72** | - | |
| K below 4, four replicas | 5 | 3.75 | 6 | 2.91 |
| Any other K below 8 | 3 | 2.86 | 3 | 2.79 |

The two bold runs exceed the bound, and exceeded the replacement too. In seed 1479 (one stage, 23 batches, `backprop`),
six batches ran three times around a handover; it breaks the original bound as well. Seed 2513 has K = 2,
`max_unsaved_steps` = 1 and one replica, and is within the original 3. Both only repeat work. Neither bound was loosened
for them, so about one `run_seed` in 25,000 can be expected to report them.

The review also added `Node.check_invariants`, which the simulator calls on every eighth tick of each process. Its
refactoring was checked by hashing every message and store request of seeds 0 to 299 before and after.

The audit allows two batches and one weights version above `buffer_bytes` under `synthetic`, which is less than the
protocol's bound. One of 4,500 runs went beyond it (seed 3221: a buffer of one batch, K = 2), by one weights version.

### Results

Seeds 0 to 19,999 at commit 6e43bf7: **no violation**, in 861 s on six cores. They held 190,458 faults, 56,780
failovers, 6,924 checkpoints, 3,522 restores and 78 simulated hours. Each of the planted bugs is reported by the checker
that it targets (`test_planted_bugs.py`). After later changes to the pacer and to resignation, which brought in bug 11, seeds
20,000 to 22,499 passed at commit 574fba4.

Seeds 0 to 19,999 at commit 9752cf4: **2 failed**, in 304 s on 12 cores, with 56,806 failovers, 6,778 checkpoints and
3,435 restores. Neither broke P1 to P5. Both exceed the replay bound after one handover of stage 0: seed 17180 ran 40
forward passes for 13 batches, and seed 17455 ran 24 for 11. Both pass with the faster handover (566c6ea) reverted. The
bound was not changed.

The faster handover was reverted, and seeds 0 to 19,999 ran again: those two pass, and **1 fails**. Seed 5587 breaks no
promise, but its slow first leader hands over at step 0, and stage 0 then runs 109 forward passes for 35 batches against a
bound of 105. This is open.

The scale run, one seed a size, at the same commit, with `commit_seconds` 0.25 and `failure_timeout_seconds` 1.5. Rates
are from 4 fault-free seconds, at about 10 batches a second per replica. Each size then gets a checkpoint request and
40 faults in 16 s; all finished with the checkpoint and no violation. The 48 x 20 run took 549 s on one core.

| Stages x replicas | Batches/s | Messages sent/s, follower | Leader | Store reads/s | Keys read/s | Swaps/s | Failovers | Forward passes per batch and stage |
|---|---|---|---|---|---|---|---|---|
| 4 x 4 | 49 | 68 | 116 | 7 | 23 | 14 | 15 | 1.20 |
| 48 x 4 | 37 | 71 | 110 | 94 | 327 | 173 | 11 | 1.73 |
| 6 x 20 | 230 | 72 | 466 | 11 | 27 | 22 | 5 | 1.35 |
| 24 x 20 | 200 | 74 | 423 | 46 | 114 | 86 | 34 | 1.16 |
| 48 x 20 | 190 | 72 | 418 | 88 | 223 | 174 | 8 | 1.53 |

A follower's traffic is constant, a leader's grows with its stage's replicas, and the store's grows with stages alone.

With the same timers and 3 x 3 replicas, the longest pause in a stage's saved updates, over 120 runs each (20 seeds,
three stages, kill and power loss), was 0.78 simulated seconds after a follower died and 2.10 after a leader died.

### Not covered

- Links and disks have latency but no bandwidth, and handling a message takes no time. A leader's processor load and
  the repeated sending of very large version files are therefore not modelled.
- Slot claiming, the transport and the real disk code are replaced by fakes.
- A replica that reaches its leader and its senders but none of the next stage holds its batches until that heals.
- A leader that loses only its followers, and still reaches borrowed disks, carries on alone.
- A lost copy is made again only when its worker leaves or the next version is written. Nothing scrubs the files of an
  idle stage, and pins are not copied again. The faults never destroy the last copy of a head or of an unexported pin.
