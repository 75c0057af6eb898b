# Bugs: memory and flow control

**Common cause.** A queue or an object lay outside the declared limits, or a limit bound at the wrong time. Each entry describes
the code at the time of its fix.

## 24: A GRU stage held several times `buffer_bytes`

**Found by** the model-run `stress` check (`graph_memory`).

**Symptom.** In a cut-off, a worker grew by 3.5 times the limit.

**Cause.** A stash counted only the storage of its saved dense tensors. A GRU has several graph nodes and tiny tensors for
each frame.

**Fix.** `graph_memory.py` also counts each node and each tensor, sparse tensors, and the tensors and arrays in a custom
function's context. A pass that registers a hook retains no graph, because PyTorch gives no access to the hook's closure.
For five kinds of module, the allocator reported 0.90 to 1.00 times the count; before, 7.8 to 58 times. The case, with the
cut-off moved past the head's warm-up, grew by 242 MiB of 256 until pushback.

**Cost.** One traversal of each retained graph. A stage that registers hooks in `forward` repeats that pass for each late
gradient.

## 25: true gradients filled memory after an outage

**Found by.** The model-run stress check.

**Symptom.** Memory grew by 750 MiB or more with a spill threshold of 32 MiB.

**Cause.** Gradients had space reserved in the buffer, but were never spilled.

**Fix.** While the buffer spills, a job on the pass thread spills the gradients that wait behind another.

**Cost.** One more write for each such batch. Gradients that arrive during one pass stay in memory until it ends.

## 26: one long clip reduced the buffer to one batch

**Found by.** The model-run stress check.

**Symptom.** A stage paused with 1 MiB of a 1 GiB buffer.

**Cause.** Every admission reserved the largest size ever seen.

**Fix.** It reserves the largest of the last 64 sizes within 4 times their median. A batch that overflows is given up,
and runs again with the smallest stash once it has space.

**Cost.** An outlier's forward pass may be repeated.

**Notes.** Still open: a batch's size is known only after its pass, during which it can exceed the limit; that test is
an expected failure. A reservation by input size was considered and not built: the first stage has no input before its pass,
and a stash need not follow the input's size. Since any batch may need the whole limit, the only safe rule admits one to an empty
buffer alone. That passed this test, but failed 8 of the file's other 10, because no stage then trains through an outage.
A first attempt let any later batch end the wait, which repeated more passes.

## 39: replicas discarded their backlog when a partition ended

**Found by.** The model-run stress check.

**Symptom.** Thousands of batches were run again at the moment of recovery.

**Cause.** Once one replica had reconnected, the others counted the whole partition as their own silence.

**Fix.** A replica gets 2 F to reconnect after an outage of its whole stage.

**Cost.** One that stays cut off gives its batches back 2 F later.

## Bugs 53 to 55: earlier stages waited in front of a slow stage

**Found by** the model-run checks of known faults (53) and of the core (55), and by the simulator (54).

| Bug | Cause | Fix |
|---|---|---|
| 53: an always slow stage held the others after 3 steps | A stage was compared only with its own usual speed. | Each commit record has the time of a step's passes and optimizer. If the user has set K or `buffer_bytes`, a stage lags from 1.8 times the previous stage's time until it is below 1.5 times. |
| 54: with lending, the window bound before a lagging stage | Guests ended the lag, so the backlog closed the window. A stage that waited for a lender also hid its lag. | Only a stage's own replicas decide whether it lags, and a stage with guests reports that even while it waits. Shedding still counts the guests. |
| 55: nothing trained before every stage had started | A new chain waited for its end without a timeout. | After 8 failure timeouts a missing stage counts as cut off. |

**Why the default keeps its window.** A PyTorch model of three stages, whose last was 125 times as wide, trained for 1,500 steps
on running workers. `buffer_bytes` alone opens the window and keeps the default lead. The lead itself was not recorded.

| Held-out loss | Seed 0 | Seed 1 | Seed 2 |
|---|---|---|---|
| Window | 1.8975 | 1.9014 | 1.8999 |
| Open, default lead | 1.9022 | 1.9054 | 1.9063 |
| Open, K = 300 | 1.9031 | 1.8970 | 1.8984 |

That cost is small, but in [one process](bugs-learning.md) a lasting lead before the last stage cost a regression model 10%
and a CTC model 14 to 15%. So the default case stays open, in `tests/known_bugs/test_slow_stages.py`.

**Test.** `tests/simulation/test_slow_stages.py`. `run_with_slow_stage`, `run_slow_stage` and
`restart_the_first_stage_at_its_limit` are again those of 480e38d, and the random runs keep lending on. While a stage lends, its
time counts at the rate of its remaining processes. The pushback checker computes the lead limit itself, and accepts a wait for
feedback only from a stage that holds a batch of its open step. Without trust, a slow stage may never close the window.

**Cost.** With a limit set, an unbalanced model trains at that limit. A stage that borrows workers keeps its backlog until the
lag ends. The times leave out the network, so a stage that is slow only through its links still has a window.

**An attempt for slow links** let a sender ignore its window while it was idle for over half of the time. In the simulator, it then
reached its limit in front of a stage with slow links. But a sender is also idle while its optimizer runs: in front of a stage that was
only 1.2 times slower, it led by 99 steps instead of 3. It was not kept; `tests/known_bugs/test_slow_stages.py` shows the case.

## 56: `backprop` was inexact after a replay

**Found by** the simulator (seed 6149), whose check had then been relaxed.

**Symptom.** After a long pass, a crash or a handover, a step applied gradients from weights of a later step.

**Cause.** A replayed batch ran with each stage's newest weights, and the other stages had already stepped.

**Fix.** Under `backprop` each replica keeps the weights of the steps that some stage has not saved, and runs a replay with
those of its own step. A replica that lacks them asks the stage's others. Leaders read the saved prefix from the first
stage's commit record.

**Test.** `tests/simulation/test_backprop.py`; 12 of its cases fail without the fix. The simulator again requires exact
gradients in every run without failures, now also across handovers. An overdue replica may repeat only the batches that were
incomplete at that time, where it was allowed a whole job's.

**Cost.** Memory for the weights of a few commit periods, within what `buffer_bytes` leaves free, and at least one earlier
version. One more key in each poll of the store.

**Still open.** A stage that restarts on all of its replicas has nothing older than its saved step. If another stage rolls
back further, as when a whole job is killed, the steps between use the newest weights. So do steps whose weights did not fit.
A prototype saved the kept weights in every version file. On 3 dense stages of width 256, on a loaded machine, the largest file grew from
3 to 81 MiB, and the job took 187 s instead of 118 s. It was dropped for that cost, before its run with kills had ended. Without it, two
kills of that job changed its held-out loss from 1.5408 to 1.5414. The other design, a two-phase commit across stages, changes what a saved step means.

**Also fixed.** The changed timing exposed a race in the fix of bug 130. A new leader's first table can lack a guest that is
still joining, and senders dropped its batches. They now wait half a failure timeout.

**An interrupt also triggers it.** An upgrade from 0.3.0 in mid-run once ended 0.13 from the weights of an uninterrupted run. SIGTERM to a
two-stage `train` left the last stage one saved step ahead in 3 of 8 runs of 0.3.0 and 4 of 10 of 0.3.1, and those ended 0.08 to 0.15 away.
One run of each with equal steps was resumed, and was exact. Both releases resumed 0.3.0's directories to bit-identical weights, so the upgrade is not the cause.

**Fix of the interrupt.** An exiting worker first drains (`runtime/process/drain.py`): the first stage's leader issues no further step, and
all keep training until every stage has applied the issued batches. `tests/cluster/test_backprop_stop.py` sends SIGTERM or `stop` during an 8 s
backward pass. Without the drain its four such cases fail, with weights 6e-5 away; with it a resumed job is bit-identical to an uninterrupted one.
The commit record has a new informational field. A stop takes the rest of a step (at most 40 failure timeouts), 4 more timeouts if a stage is dead,
and the removal of one machine 2 more. A drain that lasts a failure timeout commits once early, since a scheduler's SIGKILL may end it.

A drain that times out, or that a worker misses because its signal came over 2 failure timeouts earlier, leaves the stages at different steps, as a crash does.

## 104: an overloaded run was reported as stalled, and its leaders kept changing

- **Found by** the model-run `known` check (`replay_storm`), at 48 x 20 on 32 cores.
- **Symptom.** `status` said `stalled` and omitted replicas while the run saved steadily.
- **Cause.** A leader does more work than its followers, so on shared cores it waits longer for one. It took that for a slow
  machine and handed over, as did each successor. During each handover the stage was blocked and its replicas rejoined.
  Separately, the timeout of a heartbeat was fixed, however late every stage's heartbeats were.
- **Fix.** A leader hands over only if its slowdown also exceeds the job's workers per core. The heartbeat timeout is at least
  four times the stages' median silence, up to 8 failure timeouts.
- **Measured.** 8 x 12 on 3 cores for two minutes: 24 changes of term and `stalled` in 3 of 5 samples before; none of either,
  and all 96 replicas in each of 6 samples, after.
- **Cost.** While heartbeats are late, a dead stage is reported later. On one machine with more than 2.5 workers a core, a
  leader must be slower before it hands over.

## 159: Quantization observers and cumulative means were refused with several replicas

**Found by** a model-run check of the fix of [bug 61](bugs-module-state.md).

**Symptom.** A job with two replicas and `FakeQuantize` or a cumulative mean was refused, and so was `evaluate` of such a
checkpoint of 0.3.0.

**Cause.** A buffer that fitted no rule was refused. An observer starts at infinity, which the test for a moving average
took as its reference, and a cumulative mean had no rule.

**Fix.** That test uses a finite reference. A buffer whose decay in each pass is the ratio of a count buffer's values is
combined as a weighted mean. No buffer is refused: one without a rule, such as a queue, takes the update of the step's last
microbatch, and a warning names it. 0.3.0 averaged a queue's entries and let its pointer pass the end.

**Cost.** With several replicas a queue advances once a step. A running variance omits the differences between the means
of one step's microbatches. An observer's first step takes its last microbatch's range.

## 206: gradients queued in memory on a slow link

**Found by** an independent, model-run tester.

**Symptom.** After an outage, a middle stage with a 32 MiB spill threshold grew by 556 and 739 MiB of memory.

**Cause.** Gradients needed no credit. The stage ran its backlog's backward passes faster than the link to the previous stage
carried their results, which waited in the link's queue, outside the buffer.

**Fix.** The previous stage sends receipts for gradients. While a link has 8 MiB and three steps' share without a receipt, the
replica starts no pass that returns one, so the batches stay in its buffer or on disk.

**Test.** `tests/simulation/test_buffer_recovery.py`; the pushback checker now bounds the gradients on every link. In the
tester's case the growth is 35 MiB.

**Cost.** One small message for each MiB of gradients. See also bug 232.

## 229: a replay under `backprop` read the newest buffers

**Found by** an independent, model-run tester of the fix of bug 56.

**Symptom.** With one replica and a forward pass that reads a buffer which it updates, one crash changed the final weights by 4e-3.

**Cause.** A replay got the weights of its own step, but started from the buffers of the newest pass.

**Fix.** A replica keeps the start values of its recent passes, so that it can replay one alone. An older one starts from the buffers
in its step's weight version, or from the results of the replay before it, since a rollback replays whole steps. Keeping the results of
only the last 1 or 8 replays failed, because many replays of other steps can come between two of one step.

**Test.** `test_backprop_replays_use_the_buffers_of_their_own_pass`. Two jobs with five kills each ended within 2e-8 of one without.

**Cost.** The changed buffers of recent passes stay in memory: 16 MiB or two steps, whichever is more, and one copy for each of up to
8 partly replayed steps.

## 234: a cluster's default buffer followed another machine's memory

- **Found by** a lead from reading release 0.3.0; reproduced with real workers and etcd, and a simulated memory limit.
- **Symptom.** `resume` from a client with 128 MiB cut every buffer from 1 GiB to 64 MiB. A machine with less memory than the
  first one held that machine's whole buffer in memory. `--processes` was not counted either.
- **Cause.** The process that writes the job record sizes the buffer for itself.
- **Fix.** A resume or restore does not shrink a default buffer. Each machine spills what exceeds its workers' share of half
  its memory.
- **Cost.** Such a machine uses up to `buffer_bytes` of disk a worker, which the printed disk bound does not count.

## 254: A backlog kept its copies of module buffers in memory

**Found by** an independent, model-run check of pushback.

**Symptom.** With a 1 MiB moving-average codebook and a spill threshold of 32 MiB, a worker grew by 765 MiB in an outage. `train` also
printed ten times the steps that the buffer held.

**Cause.** Only a batch's input, output and weights were spilled. The estimate used the first pass, which keeps no buffer.

**Fix.** A stash spills its arrays too, as does that of the built-in first stage. The estimate uses a second pass.

**Cost.** More writes above the threshold.

## 281: `backprop` was inexact after one stage's restart

**Found by.** An independent, model-run check of the fix for bug 56.

**Symptom.** After SIGTERM to a sole replica, an earlier stage ended up to 3e-4 from the run without a fault.

**Cause.** The previous stage discarded a true gradient that it had received but not yet used. The replay then met the
restarted stage's weights from after that step.

**Fix.** Under `backprop`, such an attempt finishes its backward pass and returns its gradient before it restarts.

**Cost and limits.** The replay starts one backward pass later. If a stage saves a step and dies before that step's gradient
has left its link, the replay still uses newer weights (bug 56). An `xfail` test in `tests/simulation/test_backprop.py` shows that.

## 319: `status` omitted the limit of a stage that also could not save

- **Found by** the independent, model-run check of clients' records.
- **Symptom and cause.** A stage paused at K named only its missing copies, since its own problem took precedence.
- **Fix.** It names both.

## 321: a stage that could not save omitted a limit, or blamed itself

- **Found by** an independent, model-run check of the fix of bug 319.
- **Symptom.** With the last of three machines paused, a stage at `max_unsaved_steps` had no `limit`, and one at K was its own
  `stage_at_fault`.
- **Cause.** A leader reports only its first reason for a pause, and any reason of its own made a stage the one at fault.
- **Fix.** `status` derives the unsaved limit from the step counts. At K or a full buffer it names a later stage that is blocked.
- **Tests.** `test_stage_that_cannot_save_names_its_limit_of_unsaved_steps` and
  `test_stage_that_cannot_save_names_the_later_stage_that_holds_it_at_its_staleness_limit`.

## 339: the spill threshold bounded the weights that `backprop` keeps for replays

**Found by.** An independent, model-run check of the fixes for bugs 56 and 229.

**Symptom.** With a low `spill_threshold_bytes`, four kills of one stage at a time moved the final weights by up to 5e-5.

**Cause.** The earlier weights were held only in memory, so all but two versions were dropped although `buffer_bytes` had space.

**Fix.** Versions above the threshold spill to disk as batches do. They are dropped only above `buffer_bytes`, or if the disk has no space.

**Cost.** Above the threshold, a replica writes its weights to a spill file once a step, without a sync.

## 397: a stalled stage stopped the earlier ones at the window

**Found by.** An independent, model-run test of the core.

**Symptom.** During one 25 s optimizer step, or one pass that held the interpreter lock, the previous stage made 3 or 4 steps with K = 1,000.

**Cause.** A leader's lag ignored a running step. A process without the interpreter lock keeps its links open, but cannot announce lag.

**Fix.** A delay is a stall after a failure timeout plus twice the stage's usual time for a step. A leader lags while its step is stalled. A sender opens
its window while the next stage's heartbeat in the store is stalled, if it has also had no message from that stage for a failure timeout.

**Test.** `tests/simulation/test_stalled_stage.py`; its six stalls fail without the fix. Passes and steps that are always long are still no lag.

**Cost.** `Sync` has a new field. A stage's first step has nothing to be compared with, and is never a stall.

## 407: a worker with a full disk kept each refused version in memory

- **Found by** an independent, model-run check of the core.
- **Symptom.** It grew from 54 to 461 MiB in 60 s, with a buffer of 16 MiB. It now stays at 58.
- **Cause and fix.** A failed write's future, error and frame formed a cycle, and workers collect garbage rarely. Both such cycles
  in `VersionService` are now broken.

## 414: a replica kept one gradient sum for each batch of a step

- **Found by** an independent, model-run check of the core.
- **Symptom.** A stage of 17 MB with 2 replicas and 128 microbatches a step peaked at 1,300 MiB behind a slower stage. The docs give 646,
  and it now takes 540.
- **Cause.** An idle replica sent its incomplete share after each batch, and keeps each sum until the step is made.
- **Fix.** With three sums pending, it waits twice the second longest gap between its batches, up to 16 failure timeouts.
- **Failed attempt.** A wait that grew fourfold with each sum, whatever the gap, cost up to 65% of the simulator's steps under a restart.
- **Cost.** In 30 simulated seconds with one restart and a buffer of 1 to 8 batches, up to 14% of the steps under `delayed`, and 0 to 6% otherwise.
- **Still open.** Batches that are over 24 s apart leave one sum each. `test_replica_holds_few_sums_of_batches_that_are_far_apart` is an
  expected failure.

## 415: each ended term kept its PyTorch optimizer in memory

- **Found by** an independent, model-run test of the core.
- **Symptom.** The worker of a 17 MB stage grew from 600 to 1,180 MiB in five terms.
- **Cause.** The user's optimizer is in a reference cycle, and workers rarely make a full collection.
- **Fix.** A worker collects before it creates the optimizer of a later term. Over ten elections, each worker stayed below 620 MiB.
- **Cost.** About 0.15 s in such an election. A former leader can keep one optimizer until its next collection.

## 416: a reference cycle in `forward` filled a worker's memory

- **Found by** an independent, model-run test of the core.
- **Symptom.** With a recursive local function, the worker of a 0.5 MB stage reached over 2,200 MiB, as in 0.3.0.
- **Cause.** Each cycle held an autograd graph, and a worker's thresholds allow thousands of passes between collections.
- **Fix.** `garbage.py` collects the young generations before each pass. For cycles that outlive a pass, it makes full collections after
  the memory has grown by 64 MiB, and while they find garbage. That worker now peaks at 336 MiB.
- **Cost.** 20 to 40 µs a pass in a small job. A full collection took 0.15 s; they take at most a thirtieth of the time.

## 445: a replica withheld its sum for twice the length of an outage

- **Found by** an independent, model-run check of the fix of bug 414.
- **Symptom.** After a pause of 12 s upstream, the job made no step for 42 s instead of 21. One run with the fix took 27 s.
- **Cause and fix.** The outage counted as the gap between batches. The second longest gap is used now.
- **Cost.** Up to two more pending sums. Two long gaps in one step can still delay it by up to 24 s.

## 448: cycles that outlive a pass hold seconds of activations ([fixed later](bugs/448-cycles-outlive-a-pass.md))

- **Found by** an independent, model-run check of the fix of bug 416.
- **Symptom.** A worker peaked at 699 to 888 MiB instead of 336. Before that fix it took 1,877.
- **Cause.** Only full collections free such cycles, and they are spaced to take a thirtieth of the time.
- **Not attempted.** More frequent collections would stall the stage, as in bug 454.
- **Test.** `test_cycles_that_outlive_a_pass_are_freed_as_soon_as_memory_grows`, an expected failure.
