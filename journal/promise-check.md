# The independent check of the promises

Written by a model that had not written the system. All runs were on one 32-core machine with a load average of 30 to 85
from other work, so rates are low and noisy. The current figures are in `docs/guarantees.md`.

## What is promised, and what checks it

| Promise | Observer (`tests/promises`) | Test in `tests/cluster` |
|---|---|---|
| Every version that a client saw saved survives | Each seen commit and pin is an ancestor of the final head, with the ledgers that it showed; the final file is readable | crashes, workers |
| Saved progress never regresses | Terms, steps and id sets of consecutive reads; counters of `status` | all that observe |
| Each id applied once and fed back once | Replay of the step records | crashes, training |
| Tags name the weights that were used | Tag terms against the surviving lineage | numerical audit |
| Staleness within K; the pause names its cause | Replay, with `used_feedback_step` bounded by the recorded tags | pushback |
| Upstream trains until a limit; pushback; nothing dropped | Buffers, RSS; complete ids are saved at every stage | pushback |
| Checkpoints: same ids, bit-identical reload | Export against the pinned files, against a reload, and held-out outputs | checkpoints |
| Restores skip and repeat no id; interrupted and damaged checkpoints | | checkpoints; `tests/unit/test_checkpoint_format.py` |
| Gap of at most 1 s (follower) and 3 s (leader); no failover loop | Gaps, terms, replay counts | `scenarios`, since tests assert no timing |
| Non-finite values are never saved | Sampled version files and checkpoints | training (input and overflow); non-finite gradients |
| Disk and memory level off | Usage over time | |
| No orphans; refusals lose nothing; spares; TLS; etcd outages | | crashes, training, workers |

Not checked here: real partitions, power loss, clock skew and a really full disk. One machine cannot show them; the
simulator and a run of the observer on separate machines do.

## Design of the checker

Comparing consecutive heads is not enough: a new leader that rolled back and quickly made more steps would pass. So the
observer also copies the step records and requires each commit that it saw to be on the final head's parent chain.

Wrong guess: that safety checks suffice. The first `random` run reported no violation although the job had stopped for
good. The checker now fails a record that ends in a gap of over 20 s, and prints each checkpoint's held-out loss.

## Findings

The ledgers, tags, staleness bound and buffers were never violated. The serious faults were in learning under faults.

| Finding | Evidence | Outcome |
|---|---|---|
| Feedback that arrived while a stage made no steps was summed into its bias without decay | Stage 0 stood at one step and got 506 steps' worth of feedback. Its activation scale then went from 0.72 to 9.8, and the held-out loss from 2.34 to 3.13. In one process: 2.30 became 2.33, 3.17 and 3.48 after 100, 500 and 2,000 steps' worth; with the bias capped to a weighted mean, 2.30, 2.32 and 2.32 | Fixed in 8631101 and 3a5301f. At 9752cf4 the same script gives 2.32, 2.38 and 2.38, and 2.28 to 2.30 after 600 more steps |
| The last stage's drift monitor stopped the job for good | It awaits no gradients, so it used its three pauses at once, and its pause cut off the feedback that the others needed. 3 of 4 runs that built a backlog halted | Fixed in a012b91; 0 of 2 runs halted afterwards, and 0 of 4 at 9752cf4 |
| A disabled drift monitor changed one saved field on load | Optimizer state differed after a reload under `backprop` and `delayed`; weights did not | Fixed; at 9752cf4 `test_checkpoints.py` passes |
| A spare ignored paused stages | A stage that had lost one of its three durable hosts is paused, so it never saved again | Fixed, with a test |
| Nothing stopped a worker with another job's credentials from taking a slot through the store | By reading the code: TLS refuses it only afterwards, and without a message | The job record names its authority; tested |
| `status` hid "every copy is corrupt" behind "no answer" | The corruption test | Fixed |
| A leader that woke from a long stop resigned at once | 2.3 s more without a saved step | Fixed |
| The pacer started at 1 to 10 steps a second on loaded cores | 9 steps a second for 10 s, against 56 under `backprop` | Fixed; 170 to 370 afterwards |
| A dead peer was logged four times a second | It would rotate all else out of the log | Once in 30 s |
| An empty job file ran the demo | 28 variants of a job file: 20 equal, 7 refused with their cause, and this one | Refused |

`scenarios random --duration-s 120` injects 57 faults. Held-out losses of successive checkpoints:

| Variant | Losses | Violations |
|---|---|---|
| Defaults at 5518034, run 1 | 2.43, 2.71, 3.05, 2.80, 2.64, 2.73, 2.59, 3.00, 2.70, 2.55 | None |
| Defaults at 5518034, run 2 | 2.50, 2.39, 2.52, 3.07, 2.36, 2.68, 3.09, 2.96, 2.80, 2.80, 2.59, 2.38 | None |
| bcb14e5 with the capped bias | 2.38, 2.42, 2.29, then a training loss of 2.89 | Halted by the drift monitor |
| The same, monitor off | 2.53, 2.43, 2.52, 2.74, 2.67, 2.55, 2.48, 2.47, 2.40 | The reload finding |
| The same, monitor on, K = 200 | 2.46, 2.39, 2.30, 2.30, 2.37, 2.26, 2.28, 2.29 | None |

So the cap removes only part of the damage: with 128 frames a step, feedback that is 1,000 to 2,000 steps late still
costs loss, and K = 200 avoids most of it. Each variant ran once.

## The second check

At 9752cf4, after the last protocol change, by another model that had not written the system. The scenarios ran on
disjoint cores, with the simulator on 12 others. No scenario violated a promise.

| `random --duration-s 120` | Losses | Replayed passes |
|---|---|---|
| Defaults, run 1 | 2.43, 2.74, 2.46, 2.48, 2.50, 2.55, 2.37, 3.03, 2.89, 2.59, 2.48 | 18% |
| Defaults, run 2 | 2.45, 2.40, 3.24, 3.02, 2.88, 2.72, 2.70, 2.94, 2.82, 2.73, 2.68, 2.51 | 19% |
| K = 500 | 2.44, 2.61, 2.31, 2.30, 2.94, 2.79, 2.56, 2.66, 2.47, 2.53, 2.48, 2.48, 2.33 | 12% |
| K = 200 | 2.43, 2.35, 2.34, 2.32, 2.37, 2.28, 2.36, 2.65, 2.34, 2.30, 2.28, 2.40, 2.27, 2.30, 2.25 | 10% |

**Open: the loss spikes remain.** The bias fix holds in its own reproduction, but under the defaults these runs are no
better than those at 5518034. So the summed bias was not the main cause in this scenario. The spikes shrink with K, which
points at late feedback; the mechanism was not isolated. K = 200 completed 7% fewer batches than the defaults.

After the three 90 s cut-offs had drained, the held-out losses were 2.34, 2.32 and 2.32; the first had reached a staleness
of 117,480 steps.

The cut-offs ran twice. In the first attempt, the stopped workers of all three independent jobs were replaced about 10 s
into the stop, and the scripts failed on the missing process ids. In the one log that was read, this was the second in
which the shell that had started them in the background exited. The supervisor has no code that kills a stopped worker,
and with the shell kept open all three stayed stopped for 90 s. The signal's sender was not identified.

## The 30-minute run

It failed the checker's rule that the second half's peak RSS is within 10% of the first's: 77.3 against 86.2 MiB. The
rule was left as it is. By tenths of the run, in MiB:

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Fullest buffer | 3.5 | 3.1 | 11.8 | 15.9 | 27.5 | 39.5 | 24.7 | 13.8 | 17.2 | 10.3 |
| RSS | 63.8 | 63.9 | 68.4 | 70.9 | 77.3 | 86.2 | 86.2 | 86.2 | 86.2 | 86.2 |
| Disk | 2.5 | 4.5 | 6.9 | 9.6 | 9.8 | 9.7 | 9.8 | 9.8 | 9.8 | 9.8 |

RSS follows the buffer's peak, which other programs on the same cores drove up, and the allocator keeps those pages.
Observed for 14 more minutes, the run failed the rule again: 87.0 against 98.6 MiB, when the buffer peaked at 55.1 of its
64 MiB. RSS minus the buffer's peak fell throughout (60, 47, then 44 MiB), so there is no sign of a leak, but RSS levels
off only at the buffer's limit. All 13 checkpoints passed. This run used an early commit (459b443).

## Tests that were wrong

- The small-buffer test required every upstream stage to report a full buffer. Stage 1 had simply processed all that
  stage 0's full buffer allowed, at 99% of its own threshold. The promise is that pushback reaches the first stage, and
  the test now requires that. The second reader's review is below.
- The Ctrl-C test hung when pytest ran as a background job, which ignores SIGINT and passes that on.
- One test read the heads during an etcd election without a retry.

### Review of the small-buffer test

The old assertion was wrong. Stage 1 receives only what stage 0's buffer admits, so nothing makes its own buffer fill.
The replacement was not as strict as it should be, in two ways:

- It no longer said anything about stage 1, which could have stopped early for any reason, against P4. Now stage 1 must
  have saved every batch that stage 0 has, or be paused on its own buffer.
- It trusted stage 0's reported pause and byte count. Now stage 0's saved ids must also stop growing for a failure timeout.

The stricter test passed in 4 of 4 runs. It was not tried against a planted bug.

## The third check

By a model that had not written the changes since the release 069e239. Each scenario ran once, on 2 or 3 cores of a busy
machine, at 96d7bf7 or, where marked with *, after the last source change that it saw (22770f0). No record shows a violation.

### Findings

| Finding | Evidence | Outcome |
|---|---|---|
| Spilling filled the disk and stopped the job for good | 4 x 1 on a 100 MiB tmpfs, stage 2 stopped for 21 s. Only commits free spilled batches, and commits and the store had no space left: no step in the 30 s after the stage continued. The unit test had faked the failed write, and the simulator does not spill | Fixed in 22770f0. The same script pauses at 24 MiB free, and saves steps within 3 s of the continuation |
| The numerical audit failed with look-ahead | It differentiated at the `model/` tensors, but replicas compute with the published weights: an error of 5e-3 against a limit of 2e-5 | The test was wrong; see the review below |

Not faults, but worth knowing:

- Version files are no longer immutable once they are obsolete. A backup made of hard links (`cp -al`) to a running job's
  files is overwritten; the checksums would refuse it. By reading only: a power loss can tear only a file that no head
  names, because the new name appears after the `fsync`. No power loss was injected into real processes.
- Spilled pages count in RSS until the kernel evicts them. With a PyTorch model and a threshold of 4 MiB, the buffer grew
  from 14 to 319 MiB, anonymous memory by 3 MiB, and file-backed memory by 212 MiB.

### Scenarios

| `deaths` on 2 cores: longest gap of 3, in seconds | No fault | Follower killed | Leader killed | Follower silent | Leader silent |
|---|---|---|---|---|---|
| 069e239 | 0.26 | 0.25 | 0.48 | 0.35 | 1.77 |
| 96d7bf7 | 0.37 | 0.32 | 0.47 | 0.44 | 1.82 |

The gap without a fault grew, as expected from busy leaders committing less often.

| Scenario | Faults | Held-out losses of successive checkpoints |
|---|---|---|
| `random`, 120 s, 3 cores | 57 | 2.47, 2.34, 2.88, 2.42, 2.37, 2.29, 3.15, 2.85, 2.53, 2.35, 2.86, 2.57, 2.34, 2.27 |
| The same, 2 cores * | 57 | 2.66, 2.53, 2.31, 2.27, 2.87, 2.60, 2.54, 2.96, 2.65 |
| The same, 2 cores, 069e239 | 57 | 2.45, 2.58, 2.79, 2.63, 2.72, 2.47, 2.52, 3.33, 2.38 |
| `random`, tree, 3 x 5 | 22 | 2.84, 2.56, 2.36, 2.63, 2.50 |
| `random`, sharded, 3 x 4 | 22 | 2.71, 3.01, 2.88, 2.70, 2.53 |
| `random`, spilling above 256 KiB | 23 | 2.59, 2.42, 2.35, 2.73, 2.26 |
| The same with a PyTorch model, 3 x 2 | 18 | 3.41, 2.54, 2.42 |
| `disks`, which is new | 17 disks | 2.45, 2.35, 2.27, 2.23 |
| `disks`, 069e239 | 19 disks | 2.41, 3.15, 3.01 |

**Open: the loss spikes remain**, and these runs do not show that they are smaller than in the release.

Under `disks` the longest gap was 4.5 s (12.4 s at 069e239). That is above the target for one death, but the scenario also
destroys both replicas of a stage at once, and the gaps were not split by fault. The longest gap under `random` with the
dense model was 8.0 s at stage 0, across two restarts of every worker.

A leader that was 10 times slower handed over once, with no gap above 0.53 s; the stages kept 86 to 91% of their rate,
and all of it under sharded reduction *. These also passed: `cutoff` with spilling (dense, and PyTorch *),
`cutoff_buffer` *, `cutoff_staleness` *, and `random` with spilling under `backprop` * and, sharded, under `delayed` *.
So did 450 new simulator seeds for each reduction, 350 of them *.

### Compiled kernels

24,000 payloads, gradients, weights and terms were truncated, extended, misaligned or given wrong headers, labels or bytes.
None crashed the process, and every class label out of range raised `DataError`. 126 combinations of feature type, byte
order, layout, label type, width, row count and predictor gave the same result as 069e239: 72 the same loss to three
decimals after three steps, and 54 the same error.

### Compatibility

`tests/cluster/test_compatibility.py` opens a killed run and a checkpoint that 069e239 wrote, for the dense chain and for a
PyTorch model with two replicas each. `status`, `audit`, `evaluate`, a resume and `--from` all work. A resumed run with
replicas gets look-ahead, which is the new default. A cluster job of 069e239 in etcd was not tried.

### Review of the changed tests

No fault test's limits, seeds or timing changed, and the simulator's checkers only gained checks. Its seeds draw the same
scenarios and faults under the default reduction.

| Change | Verdict |
|---|---|
| The numerical audit differentiates at `optimizer/published_weights` | As strict: the same limits, the same check that a tag names one set of weights across a failover, and the same sensitivity check. An independently written version of the change passes too |
| `kinetic audit` allows one more step of batches, each with its weights, above `buffer_bytes` | Looser, but bounded, and only at a stage that applied a batch after its feedback. It matches what 069e239 already admitted. The observer still allows no excess |
| AdamW against PyTorch: 1e-9 became 1e-5 | Looser; the kernel accepts only float32, and the test had used float64 |
| Sampled feedback is compared with `transport_weight = 0` | Narrower: this test no longer covers sampling together with the penalty. Sampling is off by default |

## Repeat on the final source

At `a802ed2`, all ten scenarios had no violation, and 8,000 simulator seeds passed. After the election backoff, on 4 cores
each, `deaths` and `slow_leader` had none, but **`disks` and `random` both halted**: the loss rose from about 2.4 to 3.0
and 3.2, damping failed, and the drift monitor paused stage 2 for good. `disks` reported three violations of progress and
none of P1 to P5; `random` was ended before its report. Every stage had a leader, so elections were not the direct cause.

To test whether look-ahead causes it, eight more `disks` runs were made. None halted, which does not clear the fault. The
highest checkpoint losses were 3.08, 4.11 and 2.38 with the defaults, 3.15, 2.75 and 3.15 without look-ahead, and 2.95 and
2.69 at release 0.1.0. So the spikes are older than both changes. The faster engine makes the same outage more steps of
delay, which may make a halt likelier. This is open.

## The check of the rebuilt engine

By a model that had written none of the engine. The machine's load average was 35 to 85 on 32 cores, so rates are low.

### What is promised, beyond the first table

| Promise | Source | Checked by |
|---|---|---|
| An interim gradient counts once, never after the true one, and never as feedback | P2, P3; `docs/architecture.md` | Observer: a third ledger in the replay of the step records. `test_lag.py` |
| The ledgers name the terms that were really summed, and the tags the weights that were really used | P1, P2 | `tests/replay` ([replay.md](replay.md)) |
| A buffer holds at most its limit, one batch and that batch's weights | P4 | Observer, which measures both by running the dense model |
| Only a declared limit slows an earlier stage, and `status` names it | P4 | `test_lag.py`, `test_pushback.py` |
| A move loses nothing, even with a fault during it | Machine moves | `scenarios moves`, `test_lag.py` |
| Long passes cause no election and keep the step size; one out-of-memory error costs a restart | Threads; Recovery | `test_heavy_stages.py` |
| A lost disk's pins are copied again | Recovery | `test_checkpoints.py` |

### Findings

| Finding | Evidence | Outcome |
|---|---|---|
| Two long passes made a healthy leader hand over | Slowdown is wall time over processor time, so a pass that waits looked like a starved core, and the follower's equally long pass was not yet in its average. Two handovers in 10 s | Fixed: a handover needs five slow reports with new passes |
| Clients could not read a live stage's version when commits were quick | A file lived for 2 or 3 commits, which is less than a read of etcd and a TLS handshake. 5 of 5 fetches failed for both stages; held-out evaluation has the same race | Fixed: small files are kept longer |
| A failover of the first stage forgot a cut that it had pinned | The batches that it issued again no longer announced the cut. Under `random`, 5 of 8 cuts were pinned at stage 0 only, and one request waited 121 s. The test had passed through the exporter's second request | Fixed; the test now requires the first cut |

### Assertions that encoded the old design

No fault test's timing, seed or limits changed.

| Test | Was | Is |
|---|---|---|
| Observer, buffers | At most `buffer_bytes` | Less than `buffer_bytes` plus one batch and its weights, measured for each stage. For a user's model an excess is reported as unchecked |
| Small buffer | Each first-stage buffer between 0.5 and 1 MiB | Each at least 1 MiB and below that bound: there is no reserve any more |
| Small K | A staleness of 41 to 57 | Exactly 57, in `status` and in the step records |
| Observer, pins | A commit id names one record | It names one checksum and one state. A pin's locations change when it is copied again |
| Leaders killed during a checkpoint request | Waited for the saved cut | A cut is now saved only with its pin. One case waits for the pin and requires that very cut; three kill the leaders while the cut is only in memory |
| Restore of a final checkpoint | Read the first commit's file | Takes that snapshot's digest from a trace, since disks no longer keep the file |
| Non-finite values | Every stage's head has a finite version | Every version file on every disk is finite, and every head that has a commit is readable. The test was wrong: a stage can fail before its first commit, which loses nothing. The resumed run must still finish |
| Corrupt copies | The word "corrupt" three times | "is damaged" three times |
| Reduction | A log line, which a run without reduction also printed | The leader must add sums of several replicas' terms before the kills and after the failover. It fails with `reduction = "leader"`. It has 4 replicas, not 3, because with 3 a relay exists only if slot 2 leads. The two `sharded` cases went with that option; the PyTorch case now uses `tree` |
| Interim gradients behind a stopped stage (new) | The last sender has no interim entry | It has none for the newest 250 batches, which the stopped stage cannot have seen. Early gradients give it entries for older ones |
| Lazily created optimizer state (new) | 40 optimizer steps at both stages | 40 at the stage that fails over. The first stage is now held during its head's warm-up, so its count must equal its saved counter, and be at least 30 |
| The recipe example | 20 epochs | 40 epochs with a stricter error rate (3b74b6a); it injects no fault |
| Numerical audit | Protocol nodes under a fake host; tags with more than two different steps | Real processes, with the same tolerances and the same sensitivity check. Aligned steps give equal tags by design, so it requires some unequal ones, which replays after the failover cause |

### On separate machines, at fb8eb0e

The figures are in `docs/guarantees.md`. Neither checker found a violation. Two things stood out. The held-out loss of
the 12 checkpoints was 1.568, 1.579, 1.847, 1.739, 1.709, 1.640, 1.643, 1.650, 1.744, 1.739, 1.855 and 1.902, so this run got
worse. And workers moved between equal stages without injected lag, the first time within a minute.

At 21 million parameters over 30 ms, 1% loss and 100 Mbit/s, live links closed as silent:

| Variant | Duration | Closures logged | Resignations | Outcome |
|---|---|---|---|---|
| A fixed timeout of 1.5 s | 240 s | 19 | 2 | Stage 0 had saved no step after 320 s; 30 to 70% of attempts were given up |
| A timeout of 10 s | 180 s | 0 | 0 | No attempt given up; only the last stage had saved a step |
| A timeout that grows with the round trip (780937e) | 345 s | 5 | 1 | Every stage saved steps |

**Open:** a leader whose first commit is slow resigns the moment that the link to its only follower closes.

### A fault every 10 s

`losses faults`: 4 x 2, 9,766 steps. The injector's first version crashed when a job took over 10 s to start.

| Source and machine | Without faults | With faults |
|---|---|---|
| Before the fix below, starved cores | 1.408 to 1.498 | 1.425, 1.448, 1.452, 1.481, 1.531, 1.604, and **one run diverged** and stopped |
| The same with K = 200 | | 1.488, 1.562 |
| After it, with early gradients, starved cores (about 20 to 30 faults a run) | 1.390 | 1.445, 1.446, 1.457, 1.486, 1.516, 1.524, 1.575, 1.580, 1.634 |
| The same on two quiet cores (8431a04), seeds 0 to 9 | 1.410, 1.417, 1.412, 1.405, 1.400, 1.422, 1.423, 1.431, 1.396, 1.402 | 1.476, 1.457, 1.452, 1.472, 1.640, 1.503, 1.568, 1.494, 1.454, 1.445 |

The diverged run's step records showed a failover of stage 0 with 560 steps in flight, and then 344 corrections in one step.
A repeated batch runs with current weights, so its correction counted as 3 steps late and weighed 13 times too much.
[The replay](replay.md#changing-one-thing-in-a-recorded-run) confirmed that, and 774fe95 ages a correction from its batch's own
step. Wrong guess: that a smaller K would cure it.

**Open:** the loss still rises by 4.6% in the median and 17% at worst, against a target of 2%.

### The repeat, at 085dd21

All nine scenarios ran at 8431a04 without a violation, and `random` also with tree reduction. After the last change to the
links, seven ran again; `cutoff` and `slow_follower` did not. P1 to P5 held, but `disks` ended in a gap of 24 s.

**K did not bound a stage's lead.** The tag of a repeated batch is fresh, so it advances `feedback_step` although the
later stages are far behind. Stage 0 stood at step 17,908 with a staleness of 1,491, while stage 1 was at 11,729. It then
paused at K until they had caught up. P3 holds as it is worded, but the lead needed a bound ([staleness-limit.md](staleness-limit.md#replays-and-the-limit)).
With it, one `disks` run on a shared 32-core machine had no violation, and its longest gap was 10.8 s.

**One full replica pauses its stage.** The pushback test required both buffers of stage 0 to fill, and failed once: the leader had
run 53 batches and was full, while its follower had run 2. The leader kept the batches of the open step, so the stage paused
with the reason shown. A declared limit had bound, as the simulator's P4 check allows, so the test now requires one full replica.
Reassigning a full replica's batches would use the other buffers too; it has not been tried.

Under `moves`, a slowed last stage made no step for 34 s while it ran about 450 passes that were not replays. They were
probably batches that its earlier steps had closed without, and that then joined one step. This was not isolated.

## The check of release 0.3.0

By a model that had written none of the source. Each run had 9 to 16 workers on 5 or 6 cores that the test suite shared,
with a load average of 60 to 100 on 32 cores. A stopped process stands for a cut-off one: real partitions, power loss, etcd
and TLS were not part of these runs.

### What is promised, beyond the earlier tables

| Promise | Source | Checked by |
|---|---|---|
| A guest is an ordinary replica, also as the leader, so a fault during a loan loses nothing | P1, P5 | `scenarios mixed` |
| A batch is confirmed once, with the tags of a gradient that was counted and of weights that survived | P2 | Observer |
| Each true gradient trains the predictor exactly once | P2 as first worded | Observer's `repeated_gradient_count`; **not kept**, see below |
| Only a confirmed gradient that trained the predictor counts against K | P3 | Observer |
| The window never binds in front of a lagging stage; a buffer stays within its limit | P4 | `test_pushback.py`, `test_lag.py`, the observer |
| Shed passes, relayed sums and late updates are those that the records name | P1, P2 | `python -m tests.replay --lag` |

`scenarios mixed` slows a stage tenfold under tree reduction until a guest leads it, for at most 12 s. It then kills, stops or
empties the disk of that leader or the guests, or injects a random fault, while clients request checkpoints and `status`.

### Result at a52c85e

| `mixed`, 3 stages | 4 replicas, K = 30 | 4 replicas, default limits | PyTorch, 3 replicas |
|---|---|---|---|
| Duration; faults, of which emptied disks | 194 s; 14, 4 | 186 s; 12, 3 | 172 s; 9, 2 |
| Violations in the observer's record and the audit | 0 | 0 | 0 |
| Commits that clients saw, all of which survived | 1,244 | 757 | 773 |
| Checkpoints, all of which reloaded exactly | 13 | 9 | 7 |
| Terms led by a guest; samples of a shedding replica | 6; 91 | 8; 81 | 7; 25 |
| Interim gradients | 2,079 | 2,476 | 621 |
| Highest staleness | 30 | 209 | 39 |
| Longest gap in saved steps; stops last up to 6 s | 4.2 s | 6.6 s | 7.5 s |
| Held-out loss of the first and last checkpoint | 2.49, 1.62 | 2.57, 1.63 | 1.457, 0.025 |
| Largest rise between checkpoints | 1.671 to 1.693 | None | 0.035 to 0.053 |
| **Repeated true gradients**, and their share of the complete batches' gradients | 842, 4.0% | 1,659, 7.5% | 410, 2.1% |

Four earlier `mixed` runs had no violation either, one of them with buffers of 6 MiB that filled to 6.0 MiB.

On the same source, `tests.replay --lag` recomputed 3,807 steps of 3 x 4 across 13 failovers and 2,596 relayed sums, and all 18
sampled version files were bit-identical. Under `window`, stage 0 made 1,171 steps while stage 2 was stopped for 20 s, without a violation.

### Findings

**P2 held for confirmations, but no longer for what reaches the predictor** ([fixed since](exactly-once-feedback.md)). A gradient is counted before its weights
are saved. After a failure or a handover its batch is replayed, and the second gradient reaches the optimizer too. It adds no
weight to the bias in total, but it counts towards the trust, and a sum that mixes repeats with first gradients is scaled as a
whole. Every checker had been changed with the engine, so none reported it; it was found by reading them.

fa894b9 made the count exact by refusing such sums, and three `mixed` runs, a replay and 600 simulator seeds passed with it. At
48 x 20 each refusal then restarted about 60 batches, whose replays caused further refusals without end, so d182784 reverted it.
Wrong guess: that runs of 3 x 4 could clear that change. What remains of it is that every counted gradient's tags are saved, and that
the audit reports the repeats. Not tried: replicas skip the repeats that they know of, and the leader accepts the rest.

The dashboard showed "lends 100%" for a replica that did not answer. Its test had turned lending off, and failed in 3 of 4 runs
with lending on. The page is fixed.

### Review of the changed fault tests, from 480e38d

| Change | Verdict |
|---|---|
| The simulator, the observer and the audit count a second true gradient, even after the confirmation, instead of failing | **Looser, and not restored**: the engine would fail. They do require exact tags, one confirmation, and that the optimizer is told |
| Small buffer: a full buffer needed only half of its limit, and stage 1 could stop for any reason | Looser; restored. It is within one batch of the limit, and stage 1 has caught up or is full |
| Spilling: the killed leader need not have spilled | Looser; restored. A process with spilled batches is killed too |
| Long passes: a lower bound on their count replaced the exact one, which had also excluded restarts | Looser; restarts are excluded again. The count varies with loans |
| The dashboard's operator test without lending | Narrower; restored |
| Replica counts ignore guests; `test_lending.py` replaces the test of a move | As strict, and it adds the return and the absence of restarts |
| A buffer may no longer exceed its limit by a batch; three relay cases lost their expected failure; recovery has a time bound | Stricter |
| Contention and slow stages begin after a healthy period, and the allowance includes the time to detect lag | Narrower by design: a stage that is slow from its start does not lag, so the window binds in front of it |
| The simulator's slow-stage rate is measured without lending | Narrower: a lender slows itself. The runs with moving lag check safety and progress with it |
| The 90 s cut-off is longer, has K = 2,000, and checked stage 1's pause instead of stage 0's | Stage 0 is checked again, and may wait only on its window |
| Alignment allows weights one step old and counts a quorum over all batches; exact steps are required of single replicas only | Looser by design. A new check forbids merged steps |
| Without a failure, the simulator allows two terms for each guest, a missed cut for each overdue replica and under `delayed`, and two passes a batch after a restore with a small buffer | Looser but bounded, and not restored. Guests need a slow replica, and overdue replicas a long pass |
| Simulated moves and joins use free slots only | Narrower, as the product is; random loans are new |
| The planted bugs `run_one_step_ahead` and the late sums have other workloads | As strict: the same messages are required |
| A damaged block leaves steps 0 to 2 unverified, not 1 to 2 | As strict: the audit claims less |

The simulator's seeds draw other scenarios than at 480e38d, because it has more kinds of faults.

## The check of exactly-once feedback, with real partitions

By a model that had written none of the source. Up to five jobs shared 5 cores, at a load average of 75 to 140 on 32. The first
pass ran at 36637d8 and shortly after it. **The repeat ran at 8c6814b**, and its figures are in `docs/guarantees.md`. The one later
source change that it saw, 7e976b7, affects pretrained stages' trust and was not run. Not checked: separate machines, power loss,
clock skew, a partitioned client, and a cut-off at 4,000 microbatches a second.

### What is promised, beyond the earlier tables

| Promise | Source | Checked by |
|---|---|---|
| A batch's true gradient reaches each predictor once, also after a failure or a handover | P2 | Observer; `tests.replay`, which compares the ledgers with the optimizer's real calls |
| A tag names the weights that were used. Only a later stage's may be rolled back, within `max_unsaved_steps` | P2 | `tests.replay`; the observer |
| A sum that is sent again counts once, and never from rolled-back weights | P1, P2 | `mixed`, `tests.replay --lag`; mutations in the simulator |
| A stage that is cut off, twice as slow as usual or contended lags, and the window then opens | P4 | `partitions cutoff*`, `window`, `test_window.py` |
| `status` names the limit that holds a stage | P3, P4 | The cut-offs; by reading the records |
| Safety depends on no timeout; a leader without the store or its followers is replaced | Recovery | `partitions deaths` and `random`, `tests.replay --partitions` |

`tests.promises.partitions` relays packets between TUN devices in one process, because this kernel has no `netem`.

### Findings

No record of either pass shows a violation or a stall. Both faults were found by reading the records of runs that had passed,
where a gap was longer than its fault. The observer itself checks neither the window nor the reason in `status`.

| Finding | Evidence | Outcome |
|---|---|---|
| **A stage that was slowed while it ran only replays did not lag**, so the window bound in front of it, against P4 | `mixed` with PyTorch: stage 0 waited on its window for about 12 s. Replays were not timed. Reproduced in the simulator | Fixed in 8b4bc26, with a test |
| After a pause at K, a stage that waited on its window was shown as running, without a reason | 5 x 1: no step for 15 s. `needs_feedback` stays set until the next step, and hid the window | Fixed before the repeat, which did not run that case again |
| No test covered the restart of lost feedback once K binds | Without that line all 281 simulator tests passed, and so did 600 seeds with K of 1 to 5. Four other mutations of the new code failed within 20 seeds | `test_stalls.py` has a test that fails without it |

Costs that break no promise:

- A leader without the store keeps stepping until it is replaced, after 8 to 10.5 s. Those steps are rolled back, after
  earlier stages have counted their gradients. Up to 5.0% of a run's gradients had a rolled-back tag (4.4% in the repeat).
- While faults keep a backlog alive, a checkpoint waits for it. One request timed out after 120 s and named the stage; another took 121 s.
- An isolated leader cost 2.5 to 3.1 s in the first pass and 3.1 to 3.5 s in the repeat, against a target of 3 s. A killed follower
  cost up to 1.3 s against 1 s, but the gap without a fault reached 1.0 s. A quiet machine was not available.

### The first pass

| `partitions random` | Pairs of network faults | Highest staleness | Checkpoints | Longest recovery |
|---|---|---|---|---|
| 3 x 3 | 20 | 997 | 3 | 8.9 s |
| K = 4 | 20 | 4 | 12 | 3.3 s |
| 3 x 3 with 1 MiB buffers, which filled to 1.0 MiB | 13 | 49 | 6 | 9.5 s |
| 5 x 1 | 13 | 2,000 | 6 | 17.7 s, while a backlog drained |
| 2 x 5 of width 512, tree reduction | 10 | 45 | 4 | 10.8 s |
| PyTorch | 13 | 154 | 4 | 20.2 s |
| `backprop`; `delayed` | 13; 15 | | 14; 9 | 5.3 s; 7.3 s |

Three `mixed` runs, two of `partitions deaths`, a 90 s cut-off and two replays passed too. Two runs ended in errors of the scripts,
which were fixed before they ran again: a read during an etcd election, and in the repeat a sample of a new term's empty replica list.

The loss under faults was measured on four seeds, for lack of cores: +0.6% in the median and +0.7% at worst, with 11 to 27 faults a
run. The ten seeds before these changes gave +0.1% and +1.2%, with 11 faults a run on average, from a median loss of 1.383.

### Review of the changed fault tests, from 128208e

| Change | Verdict |
|---|---|
| The simulator, the observer and the audit fail on a second true gradient | Stricter, as at 480e38d |
| They accept a later stage's tag of rolled-back weights, and such a gradient counts against K | **Looser by design, and stays so.** The tag must be exact, within `max_unsaved_steps`, and saved at its own stage |
| Four planted bugs, three audit tests and one export assertion about confirmations are deleted | The mechanism is gone. `skip_feedback_ledger_check` now requires the stricter message |
| The audit allows feedback while a stage has a leader but no commit | Looser by the same design; a complete batch still requires the commit |
| The invariant on lost sums covers updates only | Looser, since lost feedback now waits. The progress check and the new test cover its two restarts |
| `test_lag.py` bounds feedback by the passes that the stopped stage ran, not by its saved step | Looser by the same design; exact for the new promise |
| `test_lag.py` and `restart_the_first_stage_at_its_limit` lose their warm-ups | Stricter |
| The slow-stage seeds also run with lag from the start | Stricter. Still narrower than 480e38d: that stage is always contended, and lending is off |
| Without a failure: no extra terms for guests, no missed cut for an overdue replica, no repeated pass for a handover | Stricter. Still looser than 480e38d by one repeat for each overdue replica and one missed cut under `delayed` |
| `refuse_sums_while_leaving` also refuses updates | A coarser planted bug, against a stricter limit |
| `test_replay.py` stops a stage until an interim gradient is saved | Stricter: the old wait was always true |
| Six finite jobs cannot finish before their last fault | The tests were wrong, since they raced the job's end. Same faults and assertions; **the timing differs where the rate limit binds**. Not tried against a planted bug |
| The sensitivity check skips a term's last step; the lease test has a controlled clock | As strict; stricter |
| `slow_processes` sizes each stop by the measured run (2632831) | As strict: the same assertions, and a slowdown nearer the stated factor |
| The pushback test lets a stage lack the batches of its open step | Looser by less than a step; the old wait required more than a quorum promises |
| It also subtracts a bound on evicted batches (bf86e9c) | **Looser, and stays so**: by a few steps, and only if a full replica of stage 0 has restarted attempts |
| A refusal may follow one notice; two test models count passes in a buffer; the watchdog returns a reason | As strict |
| Tests seed the global generators, and Hypothesis uses fixed examples | Narrower over many runs; no simulator seed changed |

## Release 0.3.1

An independent, model-run checker recorded clients' requests in 40 runs with 438 faults, on commit 74235d7. It found no lost or
doubled update, wrong tag or inconsistent checkpoint. Three runs failed another assertion:

| Assertion | Cause |
|---|---|
| A paused stage names its limit (two runs) | Bug 319 |
| A long pass changes no term | Two changes on overloaded cores. The first was a slow leader's handover to a guest, and the second ended that guest's term. The seed passed on free cores. |
| Memory grows by at most 58 MiB with an 8 MiB buffer (one of the first two runs) | It grew by 70 MiB, also in two repeats. A follower became the leader, and PyTorch's first optimizer alone takes 68 MiB. |

A second independent, model-run checker gives a verdict for each of 119 promises, from 15 runs under faults, 24 suites of recorded
requests and the cases of known bugs. Its first run found bugs 340, 341 and 349. On commit c3b1f02 no promise failed, 113 passed and
6 were not checked: the one that needs a GPU, and five on learning quality. 108 of its 143 tasks passed. The attention example timed
out on busy cores, and the others did not fit in its 20 minutes. Over a third of the verdicts cover only a part of their promise.

## Elastic jobs, zones and store recovery

Another independent, model-run checker observed `kinetic worker` processes with etcd, on 8 cores shared with other work, at 877301e and 96fbcc2.
Beside the observer's checks, it compared each commit's copies with the workers' domains and zones. No saved step was lost, and every audit of a finished run was verified.

| Faults | Result |
|---|---|
| The pool doubles, and halves by SIGTERM or kills; pauses; lost disks | Passed, with 2 and 3 copies |
| SIGTERM to the old holders or to a spare, just after that spare took a slot | Passed. Each disk was deleted as soon as its command had exited. |
| Cold starts with late holders; etcd restored or deleted, also during a recovery | Passed, also under `backprop` |
| Former machines return first, to a restored store | The recovery waited for the later machines |
| Kills and pauses while several standbys serve a slow sole replica | Passed. BatchNorm counted each microbatch once. |
| Restores from 3 to 4 to 2 stages and from 16 to 24 to 10 frames, with kills | The checkpoints' id ranges cover each example exactly once an epoch |
| Tied weights and `global_clip_norm`, with four kills and a deletion of etcd | Under `backprop` with one microbatch a step, bit-identical to the fault-free run. With four, two fault-free runs already differ by 3e-4. |
| Spoken digits through a restore, a deletion and SIGTERM to a third | Held-out loss 0.8182, against 0.8171 without faults |
| The loss of one of three zones, also with etcd | Passed |
| The loss of one of two zones | **Stalled for good** if the other had fewer than Q roster domains (bug 700, [zones.md](zones.md)) |

The first fix of bug 700 passed its reproduction, but stalled four other jobs at their start with an empty roster. With 9d95243, those four start and survive the loss of a zone.

## Release 0.4.0

A model that wrote none of the changes ran `kinetic worker` processes and one etcd, each in its own network namespace, on 3 cores of a busy machine.
Its checker uses Kinetic's client as the transport only, and shares no code with the audit or the observer. It found each of 9 errors that were planted in a record.

| Promise | Check |
|---|---|
| P1 | Each commit that a client saw, ten times a second, is an ancestor of the last one, with the replayed ledgers. Its listed disks hold the file, and no counter falls. |
| P2 | Each batch is fed back once at each boundary. A tag names a saved step or, at a later stage, a rolled-back one within `max_unsaved_steps`. |
| P3 | The staleness of each step, recomputed from the tags, is within K. In a cut-off, `status` names the limit and the stage at fault. |
| P4 | Buffers are within their limit, and after each fault every batch that any stage had saved becomes complete. |
| P5 | Each pin and export has exactly the ids below its cut, and the tensors of the file on the disk. The last export restores with one replica, and trains exactly the next 200 microbatches. |

The faults were kills, pauses, five kinds of packet loss, empty, old and damaged disks, a restored or deleted etcd, SIGTERM, joins, and a leader that runs a fifth of the time.
The checker recomputes no gradient, and did not use a PyTorch model or a snapshot of etcd with its memory.

| Commit | Runs | Faults | Saved direct handovers | Checkpoints | Runs that broke P1 to P5 |
|---|---|---|---|---|---|
| 545ff944 | 9 | 95 | 1,394 | 75 | 1, by bug 501 |
| Eleven later ones, two of them drafts | 24 | 214 | 1,977 | 180 | 0; three waited for the operator |
| 19aa010d, after the last change to the source | 6 | 67 | 1,077 | 53 | 0 |

No range was unverified, and the audit agreed in each run. At most 4.0% of a run's gradients had a rolled-back tag. One further run has no verdict because of an error in the scripts, and was repeated.

| Finding | Evidence | Outcome |
|---|---|---|
| Bug 501 on real workers | At 545ff944, etcd and one holder returned to snapshots and two holders were 30 s late. Saved commits were lost. Two earlier attempts missed it, since a restored directory's times gave it away. | At 4c77315e the job waited in 3 of 3 runs, one with two holders rolled back, and lost nothing. |
| **The first fix of 501 stopped a job that had no rollback** | etcd paused for 9 s while one of 4 machines died, or three of 9. Both jobs waited for `--accept-loss`. Without that fix they continued after 7 and 3 s. | Corrected before it was merged: a running majority confirms the store. Both continue at 4c77315e. |
| A cost of that fix | All 4 workers paused for 8 s, and one died. The job waited until that machine returned. | Documented |
| Known issue 502 occurred by chance | Replacements were still starting when etcd was deleted, and created a new run. | That run has no verdict. In a deliberate repeat, the documented remedy lost nothing. |
| Bug 702 | A second zone joined a job with one replica a stage, and the first was then destroyed. | Passed with standbys, without them, and under `backprop`. Copies reached the zone 31 to 33 s after its machines were started. |
| A stage without input is shown as running | In 2 of 3 cut-offs in which a buffer bound, stage 0 was paused on its buffer and stage 1 showed no reason. | Not changed. Stage 0 named the limit and the stage at fault. |
| No handover in a job of one stage | With 8 replicas, a leader that ran a fifth of the time kept its term in 2 of 2 runs, the second at 19aa010d and without other faults. Two stages of 8 replicas handed over 311 times in 240 s. | Not examined; the injection was not verified in those runs. |

### The run of 48 x 10

The same checker ran on the observer's machine, over all 415,328 record blocks, and found no violation and no unverified range. Each of the 976,563 batches was applied once at 48 stages and
fed back once at 47 boundaries, across 957 saved direct handovers. 0.06% of the gradients had a rolled-back tag, at most 119 steps past a saved one. All 53,974 commits and pins that it saw, reading every 2 s,
are ancestors of the last ones, and each of the three checkpoints has one cut at all stages. The blocks were not fetched, so only the final ledgers, the manifests and the timeline were checked again afterwards.
**The run did not test the limits of P3 and P4.** Standbys took over the stage that was cut off for 90 s, whose saves paused for about 4 s, and the chain kept about 90% of its rate. The staleness peaked at 138 steps
with K = 2,500, and a buffer at 321 MiB of 2.5 GiB. The final checkpoint was evaluated, but the record shows no restore.

## Release 0.4.1: stages of many replicas

A model that wrote none of the changes ran `kinetic worker` processes, each in its own network namespace, and three etcd members on 6 cores of a busy machine, with a failure timeout of 3 or 4 s.
It recorded every commit record, status reply, checkpoint and audit, and extended an earlier check's checker, which imports nothing of Kinetic. **No run broke P1 to P5**, and each of the 22 audits exited 0.

| Commit | Job | Faults | Handovers | Checkpoints |
|---|---|---|---|---|
| c9a4763a | 3 x 8, SOAP, and a restore | 70 | 53 | 17 |
| c9a4763a | 3 x 8, SOAP, K = 20, from a checkpoint whose ids were shifted so that the ledgers pass 2^20 | 25 | 75 | 4 |
| c9a4763a | 3 x 8, SOAP, buffers of 1 MiB | 43 | 33 | 4 |
| c9a4763a | 2 x 10 and 2 spares, width 768, K = 8 | 35 | 19 | 2 |
| c9a4763a | 2 x 8, a PyTorch model that counts each frame, and a restore | 81 | 8 | 8 |
| c9a4763a | 3 x 2, SOAP, begun by 0.4.0 and by an earlier build of format 6, then resumed and restored | 56 | 305 | 15 |
| Both | 2 x 8, `backprop`, with restores and controls | 62 | 95 | 27 |
| d97c941f | 3 x 8, SOAP | 32 | 106 | 3 |

The 404 faults were 122 duty cycles of SIGSTOP on a whole stage and 66 on leaders or other workers, 66 partitions, 58 kills, 31 pauses, 23 bursts of TCP resets, 18 failing syncs, 18 SIGTERMs and 2 upgrades.
In stages of 8 or more replicas, 57 faults began during a takeover with at least 3 active standbys, one of which led in 10 cases. Relays were hit only by chance.

| Promise | Check |
|---|---|
| P1 | All 5,926 commits are ancestors of the last one, have enough valid copies, and match the ledgers replayed from 44,130 steps. 498 came from a direct handover. The slow average's norm never halved, also across 259 changes of term. |
| P2 | Each of 99,956 true gradients counts once and has a tag for each stage; 1.1% name rolled-back weights of a later stage. In 2,337 versions the predictor awaits exactly the outstanding rows. |
| P3 | The staleness recomputed from the tags is within K at each step, and equals K at 38. Both status replies that showed a pause at K named the stage at fault. |
| P4 | No step record exceeds `buffer_bytes`, which paused a replica in 1,301 reports. Every job advanced after its faults, and each restore completed. |
| P5 | All 80 checkpoints have one cut. 152 exported stages equal their version files, and 19 restored stages their checkpoints, tensor by tensor. In 6 stages of earlier builds, only head and optimizer tensors were added or converted. |

- With 8 replicas, `backprop` ended 0.017 from a run without faults. That is rounding: two runs without faults differ by 0.014, and with `wire_dtype = "float32"` a run with 15 faults differs by 1.2e-7.
- A checkpoint of 0.4.0 has the same held-out loss in both releases. Continued for as many steps again, it ends at 1.943, and at 1.940 under 0.4.0.
- The job of width 768 saved no step of one stage for 72 s, of which 53 had overlapping faults, and then kept handing over for a minute, as in known issue 854. The cores were overloaded, and it was not repeated.
- One worker logged an unretrieved `ConnectionResetError` of uvloop's TLS handshake as an error, and trained on.

Since 87d14831, heads of two blocks and the slow average need 16 stages, so only the runs at c9a4763a had them. No run had 20 replicas, zones, a fault of etcd or a lost disk.

## Release 0.4.1: deep chains, zones and faults of etcd

Another model that wrote none of the changes extended that harness, on 6 cores of a machine that was nearly always saturated. It checked the source of c88fce3f, and later runs had the fixes of its own finds.
The checker reported each of 9 errors that were planted in a record. **No run lost a saved step or counted a batch twice.** It found bugs 1200 to 1204, which are fixed.

| Job | Besides random or scripted faults |
|---|---|
| 16 x 1, SOAP (two runs, and a restore); 16 x 1, PyTorch | The slow average never halved across 339 changes of term. `tests.replay` recomputed 15,343 steps and 160 versions of such a job bit for bit, across 214 changes of leader. |
| 1 x 8, PyTorch with a restore; 1 x 8 with passes that sleep | Each of three throttled leaders handed over once. |
| 2 x 8, PyTorch, K = 20, buffers of 1 MiB that may spill | Faults of etcd and emptied disks during takeovers |
| 3 x 1 and 5 spares, PyTorch with a moving average in a buffer, and a restore | Each version had the buffer's expected position. |
| 2 x 8, `delayed` and `backprop`, with restores | In float32, `backprop` ended 1.2e-7 from the run without faults. |
| 3 x 8, 3 x 3, 2 x 4 and 2 x 3 in zones, `durable_zones = 2` | Lost zones, also with etcd, and partitions |
| 3 x 8 with passes that sleep | 23 spells of lag moved no worker. |
| 2 x 8 that grows to 20 workers | A stage's 9 machines got SIGTERM together, and their disks were deleted. |
| 2 x 36 | Up to 248 sockets in a worker |
| 2 x 4, width 1,024 | Two spells of lag, and 5 handovers in all |
| 5 x 1 and 3 x 2 | Restarts of all workers; etcd and a disk from snapshots |

Twenty runs had 303 faults: 123 duty cycles of SIGSTOP, 41 kills, 29 kills or pauses of etcd's members, 28 partitions, 21 pauses, 14 failing, full or slow disks, 13 SIGTERMs, 12 emptied or damaged disks,
12 emptied or restored stores, 8 bursts of TCP resets and 2 power failures. The scripted losses of machines and zones are not counted. The records hold 16,923 commits, 80,286 steps, 162,453 true gradients,
1,243 handovers, 13 recoveries and 70 checkpoints. Of 26 audits, 24 exited 0. The others refused a waiting recovery: bug 1200, and an emptied disk of three domains with an emptied etcd, which is documented.
With all five fixes, runs of 3 x 8 and 16 x 1 passed too, with about 65 further faults, 4,665 commits and 10 checkpoints.

| Result | Promises |
|---|---|
| Held | P1 to P5; exact replays; saves at most 60 s apart once faults allow them; no return to initial weights; rebuilt stores, `--accept-loss`, copied directories and late machines; departures, growth and moves; lost zones |
| Broken | No operator after a power failure (1200), takeover by standbys (1201, 1204), and no saves in a partitioned zone (1203) |
| Not checked | Non-finite values, long passes, bounds on disk and memory, the window's and the lead limit's sizes, the share of time in commits, a run directory's store, `missed/`, `--stage`, a leaver's timeouts, goodput between distant zones, overlapping requests and damaged checkpoints |

- The pause after moving lag is the documented drain: stage 0 saved nothing for 4 s while the later stages caught up 20 steps.
- At 2 x 36, a stage passed through four terms in 23 s without a step. A new leader waits only one heartbeat for its first step, and the 72 workers starved. That may also explain the earlier gaps on overloaded cores; it was not repeated on idle ones.
- A lone zone once saved 7 failure timeouts after the loss of the other, 3 s after a partition had ended. The timer of that partition may have kept running.

## Release 0.4.1: the holder table, long terms and step hooks

A third model that wrote none of the changes ran that harness on 2eded95b and later commits, on 7 cores of a machine with a load average near 100. The checker also refused any file in `missed/` and any warning about one.
**No run broke P1 to P5 or warned falsely**, and each of the 14 audits exited 0. The records hold 187 faults, 5,944 commits, 102,650 steps, 81,316 true gradients, 365 handovers, 11 recoveries and 60 checkpoints.
Scripted losses and departures of machines are not counted.

| Job | Faults |
|---|---|
| 3 x 2 with a restore; 2 x 3 under `backprop` with 2 copies | Random ones of workers, links, disks and etcd, with restored stores, resumes and a power failure |
| 2 x 2, begun by 0.4.0 and by an earlier build of format 6 | Random ones before and after the upgrade |
| 1 x 3 | All holders were replaced 14 times, so 47 workers overflowed the holder table. A former leader's disk then returned. |
| 2 x 2 | A recovery from copies of all directories, then kills, the replacement of every disk, and an emptied etcd |
| 2 x 2, PyTorch, with a clamping post hook, and a restore | Random ones, mostly handovers and kills. No pass was beyond a bound. |
| 2 x 2, PyTorch, an optimizer class with its own weight decay, a hook that clamps from step 300, and a restore | The same, with the fix of bug 1520 |
| 1 x 3, finished; 2 x 3, paused at K (two runs) | etcd and all but one directory returned to backups that lacked no step. |

- As a control, a rollback of a running job lost saved steps, as in bug 501. The late disk kept them and warned, and the checker reported both.
- The checker had compared tags with whole terms, and so refused the runs with a recovery of copied directories. It now uses their low 32 bits, as documented, and requires those to differ.
- Two more runs waited for the operator, as documented: etcd was emptied seconds after one disk was lost and another had left, and two of three directories were copies.
- One run of the clamping hook has no verdict, since whitening and the probes of `verify_passes` defeat its witnesses. Two others ended with an error of the scripts.
- Separate tests of post hooks found bugs 1520 and 1521, which are fixed, and a test with written files confirmed bug 1522. No process was restored with its memory.
