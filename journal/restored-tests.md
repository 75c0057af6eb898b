# Tests that had been weakened

A model-run review of release 0.3.0 listed tests whose conditions had been loosened. The slow-stage and `backprop` tests are in the
entries of bugs 53 to 56.

| Test | Now |
|---|---|
| Tags in the simulator, the observer and the audit | The simulator requires tagged weights to be saved unless their term ends first. The observer and `audit` refuse a tag past the last step of a finished stage. While a stage trains, its newest term may have unsaved steps, so they cannot refuse those. |
| Saves under the interpreter lock | Step 4 is saved before step 20, as at first. It passed without a change to the product. |
| Long passes | Each leader must have made one. |
| Six fault jobs with a rate limit | Each victim is killed between a forward pass and the use of its result, and that pass must run again. |
| Cosines of the rule | 0.9999 and 0.95 again, at delays of 10 and 100. They passed without a change to the product. |
| The idle sender in `test_lending` | No pass on a lent replica, and 4 s. One seed of eight failed, so a replica that is lent now sends the table to idle senders too. |
| bfloat16 products | Each gradient of a stage is compared with autograd, to 2^-7. The comparison with BLAS stays at 2%; its errors reach 1%. |
| Planted bugs | Only late sums are refused during a handover, as at first. Running one step ahead is also planted in a job without old weights, where the checker requires the exact step. |
| State in a plain attribute | Such a model is refused at the start, which `test_unsaved_state_that_changes_a_result_is_refused_by_name` covers. |

Two old workloads of planted bugs were tried and not restored, because they do not trigger their bug in this engine. With every update
delayed, no step closes, so no sum becomes too old. With short optimizer steps and old weights allowed, no replica gets two steps ahead.

## Pushback and simulator bounds

Each old condition ran beside the present one, on simulator seeds 0 to 385 and about 120 selected later ones, or in six runs of the
cluster test for each stopped stage.

| Old condition | Result |
|---|---|
| `check_upstream_at_limit` counts every batch that the previous stage applied | Restored. It held in 84 cutoffs. The window stays an accepted reason in front of a stage at its limit, as documented. |
| Pushback: both replicas of stage 0 are full | Wrong; it held in none of 12 runs. The first full buffer pauses its stage, so the other replica never fills. |
| Pushback: the stage just before the stopped one is full | Wrong; it failed in 2 of 6 runs with stage 2 stopped. Stage 0 filled first, and stage 1 had applied every step that it could close. |
| Pushback: no subtraction of `restart_count` | It held in 12 runs, but was not restored. Each full replica had restarted 7 to 15 attempts, and an evicted batch that was already applied cannot reach the next stage during the stop, which has failed this wait before. The subtraction still trusts the product's count, capped by its inbox. |
| P4's byte bound includes the running pass's stash | Shows open bug 26: seeds 20 and 172 exceed the limit during a pass. The exemption needs uneven batches and a running pass. |
| `get_max_forward_ratio` is 1 with uneven batches | Shows the cost of bug 26's fix, which repeats a batch that overflows: seeds 1931 and 2280 made 185 passes for 183 batches and 40 for 39. The factor of 2 is far wider than that. |
| A link queues two steps' batches | Wrong, since the documented credit is three steps' share. With 16 batches a step and a slow link, it fails without a fault. The bounds are equal up to 10 batches a step. |
| `check_arrival` has no exemption for a checkpoint's step | It held in every run, but was not restored: `_advance_open_step` keeps a cut's step open past its quorum by design, which the checker's own count cannot see. |

## After recovery, the contract and the single rule

Every test line that was removed or changed since 0.3.1 was compared with its replacement.

| Restored | Result |
|---|---|
| A `backprop` cluster on etcd is stopped, also after one machine has left | It resumes to the bits of an uninterrupted job. Two replicas need `wire_dtype = "float32"` for that comparison; with the default, a bias differed by 5e-5. |
| Exact `backprop` in the simulator | A log message of the product had turned the check off in any run. It no longer does in failure-free and scripted runs. |
| Weights history with a 1-byte buffer | A follower keeps 2 versions, as before. |
| A periodically paused follower replaces a dead leader; an overflowing batch restarts | Both pass. |
| The audit reports the loss after a partial rollback | It does, after `--accept-loss`. |
| SGD, frozen stages and a high learning rate under the default rule | They pass with whitening. |
| An edit of a 5 MiB file, or of one that an import reads | Both are refused. |
| `evaluate` refuses a changed activation after 40 microbatches | It failed (bug 560, now fixed): the two models' losses agreed to 1e-4, which overruled the probe. |
| At a constant rate, each run's loss falls by 0.015 in 1,000 steps | It had become a mean of three seeds, which was 0.0151. At a delay of 200 the seeds give 0.014, 0.024 and 0.008, against 0.041, 0.040 and 0.030 in 0.3.1. They start lower and end at about the same mean loss, 2.324 against 2.322. That case is the `xfail` test of bug 561. |

| Knowingly weaker | Reason |
|---|---|
| A `backprop` leader keeps 5 versions with a 1-byte buffer, not 2 | Exact replays (bug 56) need every step since the common cut. |
| Overlapping exports may have equal cuts | A killed exporter looks like a live one until its lease ends (bug 265). Each cut must still lie beyond the last stage's saved batches. |
| Without trust, the window may bind until a slow stage is detected | Such a stage now leads. The old check failed in 4 seeds at a lead of 1 step, and in 1 of 61 even without overlap. |
| The audit passes a store that lacks only a stage's last commit | The leader's copy of the commit record is gone. The next start recovers that commit. |
| The audit accepts tags of the terms before a recovery from one commit earlier | The adopted version may not have been acknowledged. `test_audit.py` tests both bounds. |
| An untrusted stage need not equal plain backpropagation | It is whitened, so the reference is whitened too. |
| Data edits outside the sample, unregistered hook variables, and counters that act late | These are breaks of the [contract](../docs/contract.md), which lists each. |

## After standbys and direct handovers

Every test line that was removed or changed since 08ff874 was compared with its replacement. No planted bug was removed, and each is caught.
No old condition that was run showed lost data or a wrong result.

| Restored | Result |
|---|---|
| Without failures, only a contended leader's stage reaches term 2, and the window is checked for any other slow replica without standbys | Both held in 128 seeds with a slow replica. In 300 more such jobs, one stage reached term 4, which the wider check also refused. |
| The window opens before a stage that becomes slow, without explicit limits | It passes with standbys. |
| The loss falls by 0.015 in 1,000 steps, not 2,000 | It falls by 0.021 to 0.059 in 12 runs, with two wire types. |
| A backlog waits for the links to new standbys | It passes unchanged. |
| Each optimizer's lead covers an outage at a known step | Now from the first true gradient on. |
| A new `backprop` leader replays nothing before its own sync | Seed 567 drew other faults, and passed with the bug planted again. The test now asks the history directly. Seed 6149's test asserts that a replica is still overdue. |

| Knowingly weaker | Result of the old condition |
|---|---|
| A stalled replica's batches may run again without a failure | It fails in 15 of 299 jobs with a slow replica, since steps no longer wait for it. |
| Standbys keep 55% of the rate before an 8 times slower stage, with restarts at the onset | Lending kept 70% at 4 times, and repeated no pass at 8 replicas. Standbys keep 66 to 80% there, and restart 0 to 4 batches. With explicit limits, those of stage 0 stay 12 s after its recovery, not 6. |
| No test of a process that fails while its stage's workers serve standbys, or of a sender that was idle | The first keeps 59.6% of the rate, against a bound of 60%. The second needs a fully lent replica, and was not run. |
| P4's time counts at half rate while every process of a stage serves a standby | Not run. Lending always left one process free. |
| `batch_loss` allows a pass for each batch on a broken link, not 5 more of every batch | The old bound held in 32 runs, and the new one was tighter in all. It is wider for long faults, such as seed 115393's. |
| A hung or long pass may cause a handover | By design. An election is still refused. |
| The leak checker accepts a standby that is still active | Standbys never close. What they hold is still checked. |
| Cluster tests and promise scenarios with `without_standbys` or `move_workers = false` | Most need a stage that stays down. With standbys, the killed leaders during a checkpoint, the corrupt copies and the edited model each passed once, too few to restore them. A model that always crashes ended the job after 7 crashes, not 5. |
| At a delay of 200 the fall of 0.015 is tested without weight decay | With decay, the loss must only fall over 2,000 steps and be below backpropagation's. Over 1,000 steps it rose by 0.005 for one seed. |
| Interim gradients: a narrower head and the mean of three seeds | The old workload gives 0.86 against a bound of 0.95, but failed for 9 of 40 seeds, so other rounding could fail it. |
| A widened head is compared in float32 only; three equalities with `backprop` set the look-ahead | The defaults now have int16 products and a look-ahead at the last stage. |
| With 30 workers a core, a leader hands over at a contention of 90, not 40 | The threshold is now 1.8 times the job's own contention. |

### A second attempt at those

| Check | Result |
|---|---|
| A process fails while its stage's workers serve standbys; a sender that was idle | Restored, with the old bound of 60%. It keeps 62%, and the retired replicas run no pass. |
| Killed leaders during a checkpoint, and the edited model, with standbys | Restored, after 3 of 3 runs of all five cases. |
| The fault `unreadable_snapshot` | Not on the list, but it had set an attribute that no longer existed. Restored. |
| 70% of the rate at 4 times slower | Not met: 61, 69 and 84% for stages 0, 2 and 3. The standbys that stay at stage 0 have no share, and only hold its backlog. |
| No active standby once a job has finished | Tried in every run with moving lag, and removed again. It failed in 4 of about 110, since a finished stage has no passes with which to correct a verdict. It did find a stage that [kept its standbys for ever](simulator.md#causes-of-the-remaining-waits), which now has a test. |
| A handover at a contention of 60 with 30 workers a core | None within 20 s, so 90 stays. |
| Corrupt copies with standbys | Not restored. A standby may commit while the test corrupts the stopped leader's version. |
| A stalled replica's batches, P4 at half rate, `batch_loss`, a hung pass, and the three tests of learning | Not run again. The reasons above still hold. |

## After elastic jobs, zones and the check of a cold start

Every test line that was removed or changed since d888251 was compared with its replacement, and so was the audit since 08ff874.

| Restored | Result |
|---|---|
| Bug 501 is open | Snapshots of the store and of one holder, with the other holder late, lose saved steps in the simulator. So does a memory snapshot under a paused leader. Neither can be told from a failure that the job must survive, but a copy exists, so they have a row and `xfail` tests. |
| A restarted leader and a dead follower do not delay a recovery (bug 322) | It fails since the change for 501, and its test had stopped restarting the leader. The old workload is the `xfail` test of bug 504. Two simulator tests need both late machines for the same reason. |
| No allowance for the other batches of a refused sum | It had closed bug 698, although seed 2001319 failed with it too. Seeds 0 to 299 need none. |
| The audit checks the term of a commit's steps | Since direct handovers it accepted any `transferred_term` (bug 505, now fixed). In 120 seeds, all 62 such commits were the first of their term and named the previous one. |
| A weak head without `is_held`; an oscillation is attenuated within 300 steps | Both pass, beside the new conditions. |
| A replacement starts before every disk | It passes. It now claims its slot only after a disk has confirmed the store, so the test of its move needs a third stage. |
| Each known issue has an `xfail` test | Nine had none. Those of 583, 697 and 698 are not strict, since they depend on a seed's timing. |

| Knowingly weaker | Reason |
|---|---|
| The time to detect a slow stage counts from its first pass | No speed can be measured earlier. [The guarantee](../docs/guarantees.md#lag) now names the second pass and the machines' clocks. |
| The first of two stages may use standbys without a slow replica | Only if two clocks differ by 15%, which makes its true ratio of 2 measure 2.5. |
| A slow first leader without contention may hand over | By design. A contended follower no longer excuses a second term. |
| With an explicit K, the lead before a slow stage falls to 1/16 by a third of the job | This lowers the loss (bug 45). The limits are still exact values, and the checker of an outage requires a longer lead than before. `train` no longer warns of a large K. |
| An old copy of a data directory is only registered, not the leader, when the original returns | An empty disk cannot confirm the store. The assertions are the same. |
| The audit of a stopped local run with an old store reports no violation of P1 | It exits 1 and audits nothing. |

The audit's ranges of tags are now merged by stage and term. A merged range contains each earlier one, so it hides no invalid tag.
The test of 517cea0 changed no existing line, and fails without that commit's fix for one of its three seeds.

## Release 0.4.0

A model that wrote none of the changes compared every removed or changed test line since 545ff944 with its replacement. The audit's source did not change.
A comparison of syntax trees shows that d888251 changed only names and imports in its 144 files of the tests and the audit. 7316445 raised a bound.

| Change | Verdict |
|---|---|
| The loss under lasting lag takes its leads from the simulator, and its reference has a lead of 7 to 8 steps, not 3 | The old reference was wrong: real workers have 5 to 8 at four stages. The new test fails on the previous source, at 1.10 times against a bound of 1.05. Against the old reference the fix gives 1.07, by its author's measurement. |
| The observer accepts a pin from before a recovery with one copy | The old check contradicted the design. Nothing then required the pin's repair, which `test_recovered_pins.py` now does. |
| Either zone may get the first stage; the late lead is 3, not 24; links have connections; another request provokes the refusal of other credentials | As strict, or stricter |
| Two tests of a restored store choose their machines from the record at the pause | They were wrong to assume that the leader holds a copy. The assertions are the same. |

| Knowingly weaker, with the fix of bug 501 | Reason |
|---|---|
| A power failure that destroys two of three copies waits for the operator. A cold start needs four of four disks, not three. | The last copy may be a snapshot. Every saved step is still required. |
| The `xfail` test of bug 504 now requires the wait | The wait became the rule, and applies more widely. It was not removed. |
| Two tests of an early replacement keep a worker running, or accept the loss | A start with a missing disk no longer continues in so small a job. |
| The test of bug 293 has F = 3 s, not 1 s. That of paused followers has three machines, not two. The survivors of the cold start's test resume earlier. | **The timing and workload changed**, because a pause of 4 F now needs a quorum of disks. The assertions are the same. |
| The random rollbacks never cut off a majority, and last at least 5 s | The others are bug 720. Only its short pause has an `xfail` test. |

Of the twelve weaker checks after standbys, one left a promise unchecked under the defaults: damaged copies with standbys. It passed in [the independent check](promise-check.md#release-040).

### A second review of those changes

It read the differences from 545ff944, ran nothing, and found seven files weaker than before. None is restored.

| File under `tests/` | What is weaker |
|---|---|
| `cluster/test_early_replacement.py` | One test kills two workers in place of a stop and a resume. The other needs `accept_loss=True`. |
| `cluster/test_store_recovery.py` | A failure timeout of 3 s for 1 s, and three machines for two |
| `promises/check.py` | A pin from before a recovery needs one copy, not `durable_copies`. |
| `simulation/recovery.py` | `_has_lost_quorum` counts a restarted host without a lost record, so the operator may accept a loss more often. |
| `simulation/test_rollbacks.py` | The loss of two of three copies needs the operator, and a cold start four disks for three. |
| `simulation/test_store_recovery.py` | The planted fault grew from `Spread(3)` to `Spread(5)`, so the smaller one may go undetected. |
| `known_bugs/test_lasting_lag_loss.py` | The reference has a longer lead, and the default case averages four seeds. |

### What became of those

| File under `tests/` | Now |
|---|---|
| `cluster/test_early_replacement.py` | The first test stops and resumes again, but starts all three disks before two die. The second has a twin with five machines and three copies, which needs no operator. The old starts, with one disk of two or three, are unsafe (see below). |
| `cluster/test_store_recovery.py` | F is 1 s again. The snapshot is a read of the records, so no slow copy lengthens the pause. The sole paused follower of two machines is in `simulation/test_necessary_waits.py`, whose clock keeps each pause at 3 F. |
| `promises/check.py` | A recovered pin may start with fewer copies, but never loses one again, and every pin has `durable_copies` at the end. |
| `simulation/recovery.py`, `simulation/test_rollbacks.py` | Not restored, since the old conditions are unsafe. `test_necessary_waits.py` rolls back the store and one holder while the others are late, in each old shape (2 of 2, 2 of 4, 3 of 3 and 3 of 5 copies and machines). The disks that answer look like the survivors of a power failure. A recovery that continues, as the old tests demand, loses saved steps in all four, and one that waits loses none. |
| `simulation/test_store_recovery.py` | `Spread(3)` is planted again and caught, with the later wait for snapshots turned off, since that masks it. `Spread(5)` stays. |
| `cluster/test_departure.py` | The comparison of all members is back, in a run without standbys. |

`test_power_failure_waits_for_the_late_holder_since_the_other_may_be_a_snapshot` now rolls back the step records with the version files, as a volume's snapshot does.
Since the fix of bug 805, the later records had revealed its rollback. Its assertions are the same.

## Release 0.4.1

A model that wrote none of the changes compared every removed or changed line of the tests and the audit since de1dd7b2 with its replacement,
and checked the table above against 545ff944. Its statements hold, with the gaps below. No changed test hides lost data.

| Restored | Result |
|---|---|
| Bug 293 with a copy of etcd's files, which has the old revisions and leases | It had been replaced by a rewrite of the records. Both pass: the copy at F = 3 s, and the rewrite at 1 s. |
| The power failure with a rollback of the version files alone | It passes, and the step records give exactly one further reason to wait. |
| After SIGTERM to all machines, a holder of each stage's commit exits 1 | It passes. Any one machine's exit code had been enough. |
| `test_necessary_waits.py` with a memory snapshot | It showed only a restarted store, but most of the old tests had none. All four shapes lose steps there too without the wait. |
| The checker's two rules for recovered pins have falsifications | Both are caught. |

| As strict | Reason |
|---|---|
| The audit's comparison of a pin, and `list_states`, leave out the lineage | The field is new, and a block lacks it. |
| The `xfail` test of bug 760 is gone | Its replacement passes with a tolerance of 1%, not 20%. |
| Whitening multiplies a step's norm by 1.01, not 1.3; an exception in user code occurs twice, not once | The behaviour changed (bugs 770 and 853), and the comparisons are as exact. |
| The simulator's disks report step records and forks | Real disks do. Outside the scenarios with forks, any fork or missed version is a violation. |
| `Spread(3)` is planted together with a second fault | Neither loses a step alone. |

| Still weaker | Result of the old condition |
|---|---|
| `test_an_outlier_step_is_clipped` sets `clip_ratio` | It fails: by default nothing clips an outlier (bug 820). |
| `test_lasting_lag_loss.py`, which the table above omits | The test of 545ff944, then an `xfail`, gives 1.18 against a bound of 1.05 (1.29 in 0.4.0). Today's gives 0.99, but its reference loss has risen from 0.00146 to 0.00183 since 0.4.0, which no ratio shows. |
| `simulation/test_rollbacks.py` and the operator in `simulation/recovery.py` | The 12 power failures that destroy two of three copies stall, and so does the cold start with three of four disks (bug 504). |
| Both tests of `test_early_replacement.py` with one disk of two or three | Not run, since they need the same wait. The first test's stop and resume no longer precede its fault directly. |
| Bug 293 with a copy of etcd's files at F = 1 s; a sole paused follower on real processes | Each passed once. A delay on a loaded machine makes their pause a gap, so they are not restored. |
| `promises/check.py` lets a recovered pin start with one copy | Not run. A recovery does not copy pins. |

Another model, which wrote none of them either, reviewed the changes of dc29a316 to 94fc7501 for bugs 720, 953 and 1065.

| Test | Verdict |
|---|---|
| `test_ancestors_are_not_reported_after_any_number_of_branches` | **Weaker**, like the product: it now needs a holder's periodic checks. Without them it fails from 32 branches on, and it stops short of the log's 4,096. Bug 1170 was in that gap. Since then, other tests cover 4,095 branches with checks and 31 without, and the old cases beyond those are `xfail` tests of bug 1190. |
| The `xfail` tests of bugs 720 and 1065 | As strict. The old case of one lost commit remains, now on real disks. The cases of many branches and of a whole target pass as ordinary tests. |
| `simulation/forks.py` | Its condition is stricter, since one announced commit counts. A third of the seeds now end the lost history early. Of CI's six, three fork, and none has a long absence. Since then, two further tests run those seeds without an early end, and with a long absence. Its checker finds the saved version by its checksum, also once every disk has deleted it. |
| The simulated disk | It refuses more than before, as real disks do. But its branch log is never lost or behind, its writes ignore incomparable files, and it takes a file's name as a recorded acknowledgement of the parent. So it could not show bug 1170. |

| Promise | Change |
|---|---|
| Standbys with one replica | **Weaker:** any persistent buffer but BatchNorm's rules them out, even a constant (bug 832 widens 600). |
| An optimizer's step beside its leader's pass | **Weaker:** each with a hook or a class outside `torch.optim` waits, and an own generator no longer avoids that (840 widens 398). |
| Clipping of outliers | **Weaker:** it is off by default (820). |
| A late disk keeps lost steps | It now also holds without a recovery, for 32 branches. The exception for a single commit is newly stated, but 0.4.0 had it too. |
| P1 after hidden rollbacks | The same four states, now listed as bugs 501 and 720 instead of assumptions. |
| SIGTERM with a last copy | Exit code 1, not 0 (802). |
| An exception in user code | It fails the job only when it repeats, and an outage of the data's server pauses the job without a time limit (853). |
| A stop in a restarted etcd | Clients act on it only once it is confirmed (812). |
| `kinetic recover`; an etcd with users | It also exits 1 for a job without a leader (950). The operator must create an empty etcd's users again (857). |

A model that wrote none of the changes also checked the changed test lines since 37187828. Apart from these two tests, only imports changed.

| Test | Verdict |
|---|---|
| The `count` buffer in `cluster/test_standbys.py` | The old test was right for 0.4.0, but expects what the fix of bug 832 withdraws. The assertions are the same, and the model is **weaker**: it no longer shows standbys beside a persistent buffer whose value is constant (bug 600). |
| The accuracy in `cluster/test_changed_jobs.py` | The old test was wrong. A checkpoint before microbatch 250 gives 2 epochs, and then 0.4.0 fails too: 0.645 and 0.695, against 0.68 to 0.71 in four runs of 0.4.1. CI's 0.675 fits that. With 3 epochs, 0.4.0 gives 0.815 to 0.855 and 0.4.1 gives 0.825; with 6, 0.945 and 0.95. (Both 2-epoch runs of 0.4.0, and two of 0.4.1, had `max_unsaved_steps = 4` in the first job, for an early checkpoint.) The new bound is **weaker**: 4 epochs already give 0.93, so a restore that lost the weights, with 5 epochs left, would probably pass, where the 2 epochs left in the old test would probably have failed. That fault was not injected. The assertions on IDs and counters are the same. |

After that review, the accuracy's test has at least 4 epochs and a bound of 0.88, which 3 epochs did not reach with 0.4.1. Eight runs gave 0.92 to 0.935.

A model that wrote none of them reviewed the tests that the fixes of bugs 600, 1062, 980, 1069, 824, 1065 and 345 changed, and the closing of bug 162.

| Test | Verdict |
|---|---|
| `test_tar_shards.py` | As strict. The `xfail` test passes with the same assertion, in four cases. It calls `read_training_batch`, and `cluster/test_empty_microbatches.py` shows that passes do too. |
| `cluster/test_changed_jobs.py` | Stricter. The last stage's `applied` has exactly the replayed ids more, `fed_back` is now compared too, and a restore to one stage is added. The accuracy's bound is unchanged. |
| `cluster/test_standbys.py` | Stricter. The constant persistent buffer is back. The test that expected no standby asserted bug 600, and its successor checks each buffer's exact value after a handover, but after no kill. |
| `test_pytorch_buffers.py` | As strict. The removed test read a field that no longer exists. Its six models are in `test_pass_sequence.py`, where the rarely changing buffer is a counter that starts to change late. |
| `known_bugs/` | As strict. Each removed case has a passing test, and the open parts of 600, 1065 and 345 keep a strict `xfail`. The new test beside 48 and 352 has its own one-stage `backprop` programs, so it shows nothing about the synthetic rule. |
| `test_prepare_alignment.py` | **Weaker:** the `xfail` that expected a refusal of a stream cut between packets now asserts that it is accepted. The product is unchanged, and such a file cannot be told from a shorter recording. A later `end` is refused by `read_samples`, not by `read_header`. The cuts inside a packet are unchanged. |

A model that did not write it checked the change to `test_three_hosts_take_turns_with_the_steps_of_a_slow_stage_whose_step_is_one_batch`, which keeps its bound of 0.84 and its count of hosts, and measures 10 and 20 s instead of 3 and 5.
The old test was wrong, since one step moved its ratio by 0.008 and four consecutive intervals of 5 s give 0.855, 0.839, 0.839 and 0.855, on both sides of the bound.
The new one is as strict for the lasting rate (0.847, against 0.730 with `_ALTERNATING_COUNT = 1`, which leaves two hosts), and although a loss in the first 5 s alone now weighs a quarter as much, one of 4 steps still fails it.
A second reviewer found it weaker, since a slower takeover could pass, so a bound of 0.84 on the first 5 s was added. That failed by one step after the fix of bug 1440, and is now the `xfail` test of [bug 1581](bugs/1581-takeover-one-step-short.md), beside the old test's conditions.
A third reviewer ran both forms. The new one is **weaker** by that step in the first 5 s (105 instead of 106), and stricter in bounding 20 s. The old one fails on today's source, at exactly 0.840 of its baseline of 25.0.
The new one has 0.855 and 0.847 of its baseline of 24.8. It rests on that baseline, whose rounding error is a third as large: against 25.0, the old schedule's 20 s give 0.838.

A model that wrote none of them reviewed the tests that the fixes of bugs 48, 352, 960, 1063, 1064 and 1068 changed.

| Test | Verdict |
|---|---|
| A collapse within the noise (48) | As strict. The same losses and the same assertion now pass, and the job of two steps keeps its strict `xfail`. |
| Nonlinear labels (48) | The unit test alone is weaker: it calls `judge_change` with a fixed held-out loss, where the old one evaluated the model. The new test in `cluster/test_constant_predictions.py` asserts the exit code at the same rate and step count, so together they are stricter. |
| Few label changes (352) | Stricter. The old seed must still fail the run, and so must 15 of 20 seeds. Two controls are new. |
| A custom optimizer's term (1063) | As strict: the same class, data and 3%. |
| A constant in the loss (1064) | Stricter: equal limits instead of a ratio of 1.5. |
| `run_training` in `cluster/test_constant_predictions.py` | As strict. No earlier caller passes either of the two settings that can now be overridden. |

A model that wrote none of them reviewed the test lines that the fixes of bugs 241, 78, 298, 345, 1065, 162, 1110, 34 and 448 changed or removed.

| Test | Verdict |
|---|---|
| `test_pytorch_buffers.py` | Stricter. Two `xfail` tests pass with the same assertions. |
| `test_contract_optimizers.py` | Stricter. Late counters that were expected to restart are now refused, in every kind of hook. |
| `test_contract_models.py` | As strict. The stopped programs run without the checks of counters at start, so the periodic probes must still find them. |
| `known_bugs/test_unsaved_state.py`, `test_restore_limits.py`, `test_permanent_hang.py` | As strict. Four `xfail` tests have narrower programs, and a passing test covers the kind of program that each had. The fifth has only another reason. |
| `known_bugs/test_scheduler_replay.py` | **Weaker:** it no longer checked the rate. It now compares the rates with a whole replay. |
| `test_prepare_alignment.py` | Stricter for cuts between packets, but **weaker** for samples: nothing compared those of a cut stream with a plain decoder's. Two tests do so again for all seven streams, with an end for the containers, and refuse a later end. |
| `test_pytorch_garbage.py` | Its bound now holds after every pass, but it was **weaker** in setting the interval between reads to 0. It now keeps that interval, with a simulated clock. |

A model that wrote none of them reviewed the changes of 15d13ec3 to ee1e3a75, for bugs 910, 911 and 953.

| Test | Verdict |
|---|---|
| `simulation/checkers.py`, `promises/lineage.py` | **Weaker:** they compared only a term's low 32 bits, and assumed that those identify it. Now the first refuses two tagged terms of a stage with the same low half, and the second requires it to rise with each term of a history. |
| `simulation/runs.py` | As strict. The count of failovers is only printed, and the new formula also holds for a term's high half. |
| `simulation/test_store_recovery.py` | As strict. It patches the constant in the module that now uses it. |
| `simulation/forks.py` | Stricter. The six old seeds draw the same values, a saved version without a file no longer ends the checker with an exception, and two tests are added. |
| `test_clients_believe_the_stop_of_a_restarted_etcd_once_the_roster_does` | Stricter in what clients may believe, and **weaker** in progress, like the product: one machine no longer releases a spare, and nothing showed a way out with a dead machine. A second case now does, with `kinetic stop`. |
| The `xfail` tests of bugs 910, 911 and 953 | As strict or stricter. Each case is a passing test with the same assertion or more. None replaced a holder after such a recovery, and bug 1360 was in that gap. |

Another model that wrote none of them reviewed these later changes, for bugs 720, 1064, 1200, 1360 and 1361.

| Test | Verdict |
|---|---|
| `ForkChecker.keep_files` | As strict for ancestors, and the old rule was wrong ([bug 1361](bugs/1361-checker-refuses-lost-branch.md)). It now also accepts a commit without a step, but only beside lost steps, and only if the checker's own chain excludes it. The planted ancestor goes unnoticed if that last condition is removed, and its test then fails. |
| The planted bug in `simulation/test_forks.py` | As strict. It disables the holder table too, which restores the old setting, and the three tests of forks run with and without the table. |
| The `xfail` test of a restored leader | As strict: the old case passes in four variants with more assertions. But its successor covered only an emptied store, and the remainder after 32 other holders had no test. It has one now. |
| `unit/test_record_index.py` | As strict: the same assertions, and `CommitIdSet`, on which they now depend, is compared with a built-in set. |
| The new parameter in `unit/test_loss_floor.py` | As strict. The constant of 100 keeps its assertion, and 0.1 is a strict `xfail`. |
| `lose_power` in `simulation/test_rollbacks.py` | As strict. With the default, the new loop evaluates nothing but its flag. |

A model that wrote none of them reviewed the tests that the fixes of bugs 880 to 885, 1066 and 1084 changed.

| Test | Verdict |
|---|---|
| `test_staleness_pause_names_the_limit_and_the_stage_that_is_cut_off` | As strict, but its new state recorded a [break of `--json`](bugs/1380-undocumented-limit-in-status.md). It has its original assertion again, and one more. |
| `test_page_shows_a_new_run_that_replaces_the_run_directory` | **Weaker:** the new run was renamed into place, so the page never saw an incomplete one. It is created in place again, and the test waits for the last stage's state. |
| The three `xfail` tests of `test_status_gaps.py` | 880 and 881 are stricter: the same steps, with one more assertion and a lower bound. 1066 is stricter: it checks the reason's text and the stage at fault. |
| `test_a_first_use_compiles_without_importing_numba` | Stricter. |
| `test_replay_of_a_lead_after_a_failure_takes_no_time_from_lag` | **Weaker:** its tolerance had been raised from 1 s to 1.5 s, for two polls. The real cause was that the rollback of two unsaved batches restarted the idle timeout. With that fixed, the errors of lag and failures fell from 1.32 and 1.24 s to 0.58 and 0.50, and the tolerance is 1 s again. |

A model that wrote none of them reviewed the test lines of the fixes of bugs 1200 to 1204, 1240 and 1241. The others only add tests.

| Test | Verdict |
|---|---|
| `lose_power` in `simulation/test_rollbacks.py` (1200) | As strict. Its new parameter is off for the earlier callers, and then it draws no random number and runs no event. |
| The imports and the docstring of `unit/test_worker_log.py` (1202) | As strict. The earlier test is unchanged. |

A model that wrote none of them reviewed the test changes of 827d3bbe to 70ea31eb, for bugs 162, 448, 1110, 1420 and 1421, by reading them and by changing the product.

| Test | Verdict |
|---|---|
| `known_bugs/test_scheduler_replay.py` | Still **weaker** than the original, which compared the rate with its formula. Both sides of the new comparison use Kinetic's replay, so it passed with a replay that skips a step. It now also asserts the formula. |
| `test_prepare_alignment.py` | Stricter: only additions. The test of bug 1421 fails without the estimate, and with a tolerance of 0.9. |
| `test_pytorch_garbage.py` | Stricter. It keeps the product's interval between reads, and fails if that is 0.2 s. |
| `test_extra_input_padding.py` | Stricter: no program or expected value changed. Five of the seven new programs fail with the previous trial. The `xfail` of bug 1423 is strict. |

A model that wrote none of them reviewed the test lines of the fixes of bugs 990, 852, 1320, 981, 1082 and 721. The others only add tests.

| Test | Verdict |
|---|---|
| The `xfail` of bug 583 | Stricter, with the same bound. The old 2 x 4 no longer showed the bug: 12 of 12 seeds pass, with the same counts before and after these fixes. Of 12 seeds of 2 x 8, only seed 9 fails, by 6 passes. The 2 x 4 case is no longer run. The mark was not strict; a later change, not reviewed here, made it so. |
| 721, now in `simulation/test_stalls.py` | As strict. The scenario and the condition are the same, and it fails before the fix. |
| 990, now in `simulation/test_packet_loss.py` | Stricter in its assertions: the same loss, times and bound, in six cases, and no copy may stay on the machine. But the test itself now feeds the detector, with one packet a message; the old test, unchanged, still fails. **No test covers the lines of `Driver` that pass the verdicts of 990 and 852 on.** Runs with real packet loss showed that of 990. |
| `unit/test_black_hole.py` | As strict. An attribute and a parameter were renamed. |

A model that wrote none of them reviewed the remaining changed lines of the tests and the audit since 90424676. It ran the tests of 1380, 583, 1110 and 345, and only read the rest.

| Test | Verdict |
|---|---|
| `test_stages_without_input_name_the_stage_that_is_cut_off` (1380) | Stricter. The state `waiting` and the limit `input` broke `--json`. The same stages must now have `is_awaiting_input` and print `waiting`, with the same reason, once. The JSON `state` is asserted for stage 1 only, and the other three in the text. |
| The `xfail` of bug 583 | Stricter: the same bound and seeds 6 to 11, a strict mark, and a new first case with staggered reconnections. That case fails with 759 passes against 702, so the other seeds run only once it passes. |
| `test_stop_after_a_restore_of_etcd_outlasts_the_resume_that_a_machine_restores` (1241, 1461) | Stricter. `restarts_etcd=False` is the old test, and the new case has the same assertions. |
| `SoleHolder.restart` | As strict. `options` is empty for the earlier callers. |
| `known_bugs/test_scheduler_replay.py` | As strict as the original about the rate: it equals its formula exactly at step 10,100, without a second replay as the reference. At step 100 it is only compared with a whole replay. A wrong rate raises `AssertionError`, which the mark does not accept. |
| The tests of bugs 1300, 1480 and 1500 to 1503 | Stricter: only additions, apart from imports. |
| `test_edited_schedulers.py` (345) | Stricter. The file is new since de1dd7b2, and its later changes add cases and edit only the docstring and an import. |
| The `xfail` of bug 1190 with a full branch log | Stricter. It uses the product's `LOGGED_BRANCH_COUNT` instead of a patched one, with the same condition. |
| `audit/tags.py`, `audit/record_export.py` | As strict for terms below 2^32. Above, they use the low 32 bits, which is all that a tag holds. **The audit assumes that those rise within a history**, as `select_epoch` ensures; unlike `promises/lineage.py`, it does not check that. |
