# What status calls a stall

**Problem.** A single `status` watched the store for at most 1.1 s, but a heartbeat is overdue only after two thirds of the
failure timeout. Above 1.65 s it could never find a silent stage. The run's own state stayed `running` in any stall.

| Option | Outcome |
|---|---|
| A wall-clock time in each head | Not built: it answers at once, but compares the clocks of different machines. |
| No saved progress for some time | Not built: passes of 10 s and commits of minutes are healthy, so no time fits every job. |
| Watch until each heartbeat has arrived or is overdue | Chosen. It has no constant of its own, and takes longer with a longer timeout. |

A hung pass does not stop heartbeats, so replicas report the age of their running pass, and one that exceeds both 60 s and
10 times the mean is `hung`. A job with 10 s passes read `running` in all 10 samples after its start.

**Wrong guesses.**

- At first every pause of a stage's own counted as a stall. A healthy job with `max_unsaved_steps = 8` then read `stalled`
  so often that the monitor skipped its periodic checkpoints. Waiting for a commit in progress is now a declared limit.
- Rates over a fixed window, from the first read, gave 0 to 562 microbatches a second for the stages of one healthy run at
  about 140 (12 x 3 on 3 shared cores), because commits came 1 to 2 s apart. Measured between changes of the count, a
  similar run at 253 gave 126 to 324.
- Under Slurm, `exec scontrol requeue` left the monitor running, and the next allocation found its output locked. The
  test with a stand-in for `srun` passed; a real Slurm showed it.

## No progress

Heartbeats alone left several stalls in the state `running`. The rejected "no progress for some time" is now built, with
a time that follows from the job: four times the sum of the reported longest passes, a failover and a commit. Progress is
a new maximum of the last stage's step or of the saved or complete batches, so a loop of rollbacks is none. A single
`status` cannot wait minutes for a slow job, so it gives up after 10 s and says for how long it saw no step. Not built: an
idle time in the leader's record, which would answer at once but restarts with each leader.

After a resume, the old leaders' records looked like silent stages. The control record now lists the terms that the
resume ended. A first version counted a run's first start as a resume, since the launcher uses one function for both.

## Lag, as an operator sees it

- A stopped or slow stage reports silence from the next one. That silence now counts only from the time at which the
  reporter itself was last blocked or lagging.
- Wrong guess: each change of `is_lagging` is an event. A 48 x 1 run on two shared cores logged about 80 of them in a
  minute. Only the bottleneck with a backlog makes one now, which left 20 in five minutes.
- Wrong guess: a stage is paused when most replicas are. With routing tables, one full buffer holds the whole stage.
- The busiest of equal stages changed at almost every read. With smoothing and a margin it stayed the same in 12 of 12
  reads of a 6 x 3 run, and the page kept its height at a width of 375 pixels.

## The verdict on a finished run

| Option | Outcome |
|---|---|
| Fail if the held-out loss is clearly above its lowest | Rejected: that is also ordinary overfitting. It is a warning. |
| Fail if the training loss is above its best | Rejected alone: a curriculum or unshuffled data raises it too. |
| Compare checkpoints only | Rejected: with one every 30 minutes, the 20-minute run that ended at 2.004 had none. |
| Fail on the training loss unless the held-out loss refutes it | Chosen. The lowest periodic sample is saved with the scores, and the final model is evaluated on that same sample. |

The 2% by which the held-out loss must confirm the rise was not tuned.

That first version only warned of two kinds of collapse. An early evaluation, of a model that was still poor, refuted any later
rise; now only one from the time of the low training loss does. And a collapse within the last 128 steps has no `loss_excess`, so
it read as overfitting. An overfitted model scores well on its last training batches and a collapsed one does not, so the
final model is scored on 32 of them. That score is in evaluation mode, which BatchNorm or a short run's averaged weights can
raise in a sound run, so it fails a run only together with a second sign.

No fingerprint sees every change of held-out data or of a metric function, so a resumed run scores one kept checkpoint
again, and all of them if that differs. Retention and early stopping wait for it.

## Status on a busy machine (bugs 480 to 485)

Two runs of 0.3.1 on three shared cores were recorded once a second, and replayed through the old and the new rules.

| Run | 0.3.1 | Now |
|---|---|---|
| 48 x 1, stage 31 runs for 10 ms of every 410: reads that name another bottleneck | 9 of the first 11 | The first 4, before it has a backlog |
| 4 x 3, one replica throttled 8 times for 50 reads: reads that call it slow | 45 | 44 |
| The same: times that another replica is called slow | 143 | 20, of which 7 were guests, which are now left out |
| The same: time left, in hours | 11 to 21 | 11 to 15 |

- The longest backlog was an old one that a fast stage was working off. The time that a backlog takes finds the slow stage.
- A median over 10 s alone left 87 false marks, because on shared cores every leader's passes often take 2 to 6 times as long as its followers'.
  Comparing leaders with leaders removed most. The rest are mostly one leader that measured 4 to 8 times slower than its followers for over 10 s.
- The 4 x 3 run also reproduces loans without lag: in each of the five reads before the throttle, one or two stages had guests. The wall time of
  sub-millisecond passes varied tenfold between reads, while the processes' contention stayed below 2. Requiring contention as well would stop those
  loans, but it took 2 s to reach 3 under the throttle, which is the whole spell of the moving-lag benchmark. Lending was left unchanged.

## Bugs 880 to 885 in a browser

Headless Chromium read the page of running workers once a second, with passes that sleep. The three cores were shared, with three to five runnable processes for each core of the machine. Each case ran once, and 880 twice.

| Bug | Case | Result |
|---|---|---|
| 880 | 16 x 1, stage 6 four times slower | Stage 6 in 50 of 50 reads. A first version, which ignored standbys without a share of the batches, gave 48, and a single `status` named a lender. |
| | Stage 9 frozen for 20 reads | "running · 1 missing replica" or "stalled", and stage 9 as the bottleneck, in all but the first 2 |
| 881 | 6 x 1 without standbys: lag that cost 41 s, a freeze of 49 s, and two together for 42 s | Lag 0:41, failures 1:30 |
| 882 | The run directory deleted, and a new run in it | A banner without advice, and then the new run with only its own events |
| 883 | The dashboard suspended during an outage; the launcher killed, the run resumed and the dashboard restarted | Each event is listed once |
| 884 | Handovers; a scrolled page without its server or store | Blue cells and no event; the banner stays in view. The date of a pause's end has only its unit test. |
| 885 | `kinetic train` on two cores with an empty cache | The notice after 2 s, and the next line after 43 s; "up 1/1" with three standbys |

A 4 x 1 cluster with etcd and `kinetic monitor` named its slow stage in 18 of 20 reads, with that first version, and its frozen one in 11 of 12. With etcd paused, the badge was "unknown" from the third read on, and "running" again
in the second read after it. An outage that began just before a rotation of the log, while the dashboard was suspended, was listed once, and also by a new dashboard.

## The rules of release 0.4.0

The bottleneck is the first unresponsive stage, or else one that is paused for a reason of its own, or else the working
stage whose backlog takes longest at its present speed, or else the busiest. Another backlog must take twice as long to replace it, and
another stage becomes the busiest only with a lasting lead of 15 points of utilization. The stage at fault is the bottleneck among the stages after the one that is held back.

| State of a live run | Meaning |
|---|---|
| `starting` | No batch has reached the last stage since the start or the resume. |
| `running` | Steps pass through the chain. If none has for 5 s, `reason` says so and names the longest running pass. |
| `stalled` | A stage is unresponsive or cannot advance for a reason of its own other than a handover; others may still train, up to their limits. Or no step has passed through the chain for four times the longest that a step, a failover and a commit should take: about 6 s for a small model, and more with long passes or large stages. |

Clocks of different machines are never compared. A single `status` watches the store until every stage's heartbeat has
arrived or is overdue, which takes up to two thirds of `cluster.failure_timeout_seconds`, and for up to 10 s until it
sees progress. While most stages' heartbeats are late, their timeout grows, up to 8 failure timeouts. A spare is listed if it
answers a connection; a client that reaches no worker lists every spare that has registered.

The loss is the wall time of training minus what the last stage's steps take at the lag-free rate. The leaders keep the
figures in their commit records, so they need no client and outlast restarts. Starts, and time in which no leader runs, do not count.

| Field of `lost_time` | Meaning |
|---|---|
| `lag_seconds` | Lost while a replica was slow or had 1.4 times the other stages' contention, or during a handover |
| `failure_seconds` | Lost while a stage had no leader, lacked a replica or was frozen, including the unsaved steps that it repeats |
| `other_seconds` | The rest: noise, a GPU that is less than twice as slow, one slow link between two machines, and outages of disks or the store. The text shows it from 10% of `wall_seconds`. |
| `stages[]`, `hosts[]` | Two divisions of the lag and failure seconds. A machine is a failure domain, and on one machine a worker. Each stage keeps its 24 longest faults, and sums the rest as `others`. |
| `lag_free_microbatches_per_second` | The usual rate while a stage shows no fault. `lost_time` is null until one has run so for 2 s. |
| `is_rate_uncertain` | Lag was present for most of the run, and the text says "roughly". The lag-free rate is then also inferred from the work of the stages without lag, and the higher rate counts. |

A fault that does not slow the chain costs nothing, and faults that overlap share the loss. The figures can fall, when the
chain catches up or the rate's estimate changes. A run has one lag-free rate, even if a resume changes its machines.
Other programs that slow a worker count as lag. A job with one stage does not see the time in which it has no leader.

### The verdict

They also score the final model on the last 32 training microbatches, which shows a collapse in the last steps. Noise,
evaluation mode or averaged weights can raise that score, so alone it gives a warning. It counts as above the best if the
held-out loss has clearly risen too, or if the steps of the run's best period, run again in training mode with the final
weights, lose clearly more in three quarters of them than nearly all did then, and the held-out loss shows half of the rise. In a noisy
run, it is enough that all of them are above the best mean loss, or [rank above its last steps](bugs/48-useless-model-exits-0.md), and that their mean is higher by half. In a job of 4 to 7 steps, every step must be far
above the lowest two consecutive ones, and in one of 3 steps above the lowest.

On those 32 microbatches, three results exit 1 even if the loss never rose. `predictor.drift_monitor = false` makes them warnings.

| The model | Only a warning if |
|---|---|
| Has the same output for every example, although the labels differ | Its initial weights did too |
| Decodes 95% of the clips to one transcript, such as the empty one, in every CTC term, although most differ. This does not count if another term of the loss rises with other clips' features, as a decoder's does. | It has trained for under 256 steps, from weights that did not recognize the clips |
| Is at chance after 256 steps or more: its plain cross-entropy or squared error is at least 98% of a constant prediction's, although a linear fit of the features explains 20% of the labels' variance. With under 256 label changes between consecutive sampled examples, the fit must [explain more](bugs/352-few-label-changes.md). Above 110%, the held-out loss must also have fallen by under 2%. | |
