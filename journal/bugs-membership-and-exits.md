# Bugs: slots, elections, restarts and exits

**Common cause.** A timer stood in for a fact, such as that a process had died, started or saved its steps, and a slow machine
made it false. Each entry describes the code at the time of its fix.

## 22: spares evicted workers that were building the model

**Found by.** The model-run checks `core`, `stress`, `operator`.

**Symptom.** With spares and a build of 20 s, the workers took each other's slots without end, and nothing trained.

**Cause.** A holder counted as absent until a commit record listed it, which happens only after the build.

**Fix.** A holder rewrites its slot record when it starts and every 2 failure timeouts until the build ends, which
restarts each spare's timeout and fails its swap. The launcher does the same while it checks the job. A spare also
probes an absent holder, since a build that holds the interpreter lock cannot renew. An outage of the store no longer
counts as absence.

**Rejected and wrong approaches.** Sparing every holder that answers a probe would also spare one that cannot reach its
stage.

**Cost and limits.** One store read and write every 3 s for each starting worker. A build that hangs keeps its slot for
as long as the watchdog restarts it.

## 27: a jump of etcd's latency stopped all saving

**Found by.** The model-run core check.

**Symptom.** At 1.2 s a request, nothing was saved and `stop` failed.

**Cause.** The timeout grew only after a success.

**Fix.** Each timeout doubles the next, up to 8 s. A new client repeats its first read with 8 s.

**Cost.** A command takes up to 8 s longer for each member to report a frozen etcd, and a worker may notice the end of a
partition that much later.

## 29: a data set's child processes blocked starts and resumes

**Found by.** The model-run checks `review`, `connectors`.

**Symptom.** A `multiprocessing.Manager` kept a killed worker's directory locked. Leaving a `with Pool()` block stopped
the worker instead of the pool.

**Cause.** A fork shares flock(2) locks, and inherits the SIGTERM handler and the event loop's wakeup descriptor.
Nothing ended a worker's children.

**Fix.** Fork hooks close the locks in the child, restore SIGTERM's default action, and end the child when its parent
has gone. SIGTERM is blocked across the fork, so an immediate `terminate` is not lost. The supervisor is a subreaper,
and terminates the other orphans of its session.

**Tests.** Two tests in `test_user_code_faults.py`.

**Rejected and wrong approaches.** PR_SET_PDEATHSIG fires when the forking thread ends, not its process. POSIX record
locks are not inherited, but closing any descriptor of the file releases them.

**Cost and limits.** Each forked child has one more thread. A program that calls the Python API keeps its own signal
handlers in its own forks.

## 32: a lender stopped its stage while it built a guest

**Found by** the model-run stress check.

**Symptom.** With a model that takes 25 s to build, the chain made no step for 15 to 18 s after the lag had ended.

**Cause.** The build occupied the pass thread, but the replica reported no running pass and kept its batches. The watchdog
also gave the build a pass's timeout.

**Fix.** The build counts as a running pass in the replica's report, so it becomes overdue and its batches run elsewhere. It
runs as a setup job, with a setup's timeout, and never on the control thread.

**Considered.** A thread of its own does not help a PyTorch stage: the build and the passes share the global generators' lock.

**Test.** `tests/simulation/test_slow_stages.py`, and `tests/unit/test_guest_setup.py` for the timeout.

**Cost.** A long build still pauses the stage for about a failure timeout, and the lender's incomplete batches are replayed.

## 34: `sys.exit` in a stage ended the pass thread silently

**Found by.** The model-run check `review`.

**Symptom.** The message was never printed, and the watchdog restarted the worker with ever longer timeouts.

**Cause.** The job threads caught only `Exception`, and `threading` ignores `SystemExit`.

**Fix.** Builds, passes and steps convert any other `BaseException` into an error that fails the job with its traceback.
An `os._exit` in the user's code counts as a crash whatever its code; with code 0, a local worker was restarted without
limit.

**Tests.** Two tests in `test_user_code_faults.py`.

**Cost and limits.** None. A pass that always hangs still takes five growing timeouts to end the command, since it
cannot be told from a long one.

**Still open.** With the default failure timeout, the five timeouts add up to 20,475 s (5.7 hours), as
`tests/known_bugs/test_permanent_hang.py` shows. A backoff of 2 instead of 4 was tried. It ends the job after
1,860 s, but fails `test_timeout_grows_with_restarts_until_a_long_job_finishes`: a valid first pass over 960 s could never
finish, so it was undone. Any cap has that fault. Another change was considered and not built. Failing a pass that uses no CPU time would misjudge one that waits
for a GPU or a network file system, and would miss an endless loop.

## 35: a renewed etcd client certificate was never loaded

**Found by.** The model-run check `review`.

**Symptom.** Once the first certificate had expired and etcd restarted, workers neither saved nor exited.

**Cause.** The TLS context was created once.

**Fix.** After a failed request, the client compares the three TLS files with those that it loaded, and creates a new
context if they differ. An incomplete renewal keeps the previous one.

**Cost and limits.** One request fails before the new files are used.

## 38: a slot stayed empty while a spare waited

**Found by.** The model-run check `operator`.

**Symptom.** After the replica count was lowered and raised again, one stage lacked a replica for good.

**Cause.** One worker's id was in two slot records, and a slot counted as served if its holder was present in any stage.

**Fix.** A slot counts as served only if its holder is present in that very slot, or is a guest that was lent from it.

**Cost and limits.** None.

## 101: a stream of zero bytes stalled a worker

- **Found by** the model-run `monitor` check (`zero_bytes_stall_worker`).
- **Symptom.** One connection without the secret nearly stopped a run.
- **Cause.** Every four zero bytes counted as a heartbeat, also before the handshake.
- **Fix.** A heartbeat before the end of the handshake closes the link. No peer sends one, and every other frame already
  either advanced the handshake or closed the link.

## 115: `status` listed spares that had exited

- **Found by** the model-run `monitor` check (`dead_spares_still_listed`).
- **Cause.** A spare writes no heartbeat, and its record stays in the store.
- **Fix.** The observer connects to each spare every 10 s, and lists those that answer. Heartbeats were rejected: every single
  `status` would wait for those of dead spares.
- **Test.** `tests/cluster/test_status.py`, with SIGTERM and SIGKILL.
- **Cost.** An unreachable spare delays a probe by 1 s. A client that reaches no worker at all lists every registered spare.

## 117: one machine counted as several failure domains

Found by the model-run check of the core.

**Symptom.** Three workers of one machine with different `--advertise` values held all three copies of a stage, which
was lost with that machine.

**Cause.** The default domain was the host name and the advertised address.

**Fix.** It is the host name and the first interface's address. The host name alone would merge cloned machines, and the
boot id would count a rebooted machine twice.

**Test.** `tests/cluster/test_worker_identity.py`. The case now recovers the stage.

**Cost.** A job that relied on `--advertise` for distinct domains saves nothing until it gets `--failure-domain`.

## 119: a worker took itself for a copy

Found by the model-run check of the core.

**Symptom.** After `--advertise` changed, every worker exited and asked for an empty data directory.

**Cause.** Its previous address still reached it, and the answer there had only the worker id.

**Fix.** The answer also has the advertised address, and a worker ignores its own.

**Test.** `tests/cluster/test_worker_identity.py`. The case now continues.

**Cost.** One more field in `IdentityRead`, within wire version 4.

## 121: a leader that noticed `stop` late lost its unsaved steps

**Found by.** An independent, model-run test of the operator's tools.

**Symptom.** One machine was paused for 3 F during `stop`. Neither its leader nor the other machine's could save.

**Cause.** A worker gave its own commit 2 F, and kept its disk available for only three heartbeats.

**Fix.** After `stop`, a cluster's leader tries for 8 F longer. A worker then stays until the leaders of the stages on
its disk have left their terms, and for 8 F if one is silent and has unsaved steps. SIGTERM ends both waits.

**Cost and limits.** With a dead leader, or too few disks to save, `stop` takes about 8 F (12 s) longer. After a longer
silence the unsaved steps are redone at the resume.

## 130: a deposed leader held its batches

Found by the model-run check of the core.

**Symptom.** A machine lost etcd but not its peers. Its leader was replaced, yet no batch completed until the fault
ended.

**Cause.** Only the store fences a leader, and senders left their batches with its replicas.

**Fix.** A sender that knows a later term's routing table closes its links to unlisted replicas of an earlier term. A
new term's table also goes to idle senders at once.

**Test.** `tests/simulation/test_leader_partitions.py`. Its first form wrongly required one surviving replica to keep
pace with three. In the case, complete batches now rise from 5,141 to 43,790 in 50 s. Its checkpoint still missed its 15
s timeout, with the surviving replica 2,000 steps behind.

**Cost.** Senders redial such a replica each heartbeat while they still list it. A deposed leader of the first stage
still issues batches until its limits bind.

## 131: an isolated sole replica was never replaced

Found by the model-run check of the core.

**Symptom.** A stage's only replica reached etcd but no worker, and the job stalled beside a spare.

**Cause.** Spares took a changing commit record for a working stage, and the election counted that replica as a
majority.

**Fix.** A spare counts it as absent if it cannot save, answers no probe while another leader does, and does not hold
the only copy. The election leaves out a replica whose slot the candidate has taken.

**Test.** `tests/unit/test_isolated_slots.py` and `tests/simulation/test_leader_partitions.py`. In the case the spare
led after 20 to 30 s.

**Cost.** While a stage with one replica cannot save, spares probe every leader. The slot's and the election's timeouts
add up.

## 132: a hung disk blocked the event loop

Found by the model-run check of the core.

**Symptom.** One frozen data disk stopped every stage for about a minute.

**Cause.** The event loop wrote `log.jsonl` itself.

**Fix.** A thread writes each log destination from a bounded queue.

**Cost.** Records beyond 10,000 queued ones are dropped, and SIGKILL loses those still queued. An exit waits up to 2 s
for each destination.

## 133: five crashes ended a machine's workers although they had saved steps

**Found by.** An independent, model-run test of the protocol under faults.

**Symptom.** While a later stage was down, a worker's crash count was never reset, however many steps it saved between
crashes.

**Cause.** Only a batch that was complete at every later stage counted as progress.

**Fix.** A batch also counts when its update is saved while the worker holds it.

**Cost and limits.** None.

## 134: the election timeout kept doubling

Found by the model-run check of the core.

**Symptom.** Repeated partitions of a leader took 7.7, 7.5, 13.8, 14.0 and 25.6 s to repair.

**Cause.** Nothing lowered the isolation timeout after progress.

**Fix.** Saved steps lower it to twice their duration, and at least four failure timeouts. A plain reset would forget
that steps are long.

**Cost.** None known.

## 165: `resume` never succeeded while etcd's disk was slow

**Found by.** An independent, model-run test of this release's fixes.

**Symptom.** With 1.2 s for each fsync, workers kept saving, but 12 of 12 resumes timed out and the job stayed stopped.

**Cause.** An idle etcd answers reads at once, so a new client kept its 1 s timeout for its first write, which is not
repeated.

**Fix.** Writes have their own latency estimate, and the first gets 8 s.

**Cost and limits.** A client's first write to a member that has just frozen fails after 8 s instead of 1 s.

## 188: long passes kept a spare from a dead follower's slot

**Found by** an independent, model-run check of the core.

**How it showed.** With passes of 3 s that hold the interpreter lock, a spare had no slot 150 s after a machine's death, and nothing was saved.

**Cause.** One poll without a heartbeat discarded the slot's timer, and a busy leader protected every slot of its stage.

**Fix.** Timers last while the commit record lacks the holder. A busy leader protects only the first slot of a silent stage. The rule
for a missing failure domain had the same fault. The case's spare now has its slot after 21 s on a busy machine.

**Test.** The tests with `heartbeat_period` in `tests/unit/test_slots.py`. **Cost.** None.

## 189: a machine that was refused at every start kept its slot

**Found by** an independent, model-run check of the core. The fix of bug 22 caused it.

**How it showed.** A machine with an outdated job file was restarted without end, and its stage stalled for over 120 s beside a spare.

**Cause.** Each start renewed the slot before the job was checked.

**Fix.** A start marks the slot's record until the worker claims it. A start that finds the mark renews nothing, and renewals end after 400
failure timeouts. A marker file was rejected, because a refused start must change no file.

**Test.** `test_machine_keeps_its_slot_only_during_its_first_attempt_to_start`. In the case, the spare has the slot after 23 s.

**Cost.** After one failed start, a slow second one may lose its slot, and then waits as a spare.

## 195: the store kept a key for every data directory that ever joined

**Found by.** A model's reading of the code.

**Symptom.** `workers/*` grew with each replaced disk or ephemeral spare, and clients read all of it.

**Cause.** The store had no deletion.

**Fix.** A machine that starts with a new directory deletes the oldest records that no slot or commit record names. As
many of those stay as the job has slots, and at least 16. A running worker writes its record again.

**Cost and limits.** One listing when a new machine starts. The store of a run on one machine deletes nothing: its
directories are fixed.

## 196: a stop during a resume was erased

**Found by.** A model's reading of the code.

**Symptom.** `kinetic stop` exited 0 while `train` or `resume` was reading the data, and the job then ran.

**Cause.** The job was still marked as stopped, so the request changed nothing.

**Fix.** The control record counts stop requests, and a resume fails if that count has changed since it began.

**Cost and limits.** One field in the control record. The resume's settings are already stored when it fails.

## 203: frequent restarts prevented periodic checkpoints

- **Found by** an independent, model-run check of the checkpoint leads.
- **Cause.** The timer began with each process.
- **Fix.** It begins at the log's newest checkpoint entry, or else its first entry. A due checkpoint waits only for progress.
- **Cost.** A resume after a long stop takes a checkpoint at once.

## 228: a start in a stopped job counted as a failed one

**Found by** an independent, model-run attempt to break the fix of bug 189.

**How it showed.** A machine started once while the job was stopped, as Kubernetes pods do. After the resume, a spare took its slot during its slow start.

**Cause.** That start marked the slot, and no worker ran to clear the mark.

**Fix.** A start in a stopped job marks nothing. **Test.** `test_start_in_a_stopped_job_does_not_count_as_a_failed_start`. **Cost.** None.

## 230: a leader with a follower lost its unsaved steps if it noticed `stop` late

**Found by.** An independent, model-run test of the fix for bug 121.

**Symptom.** In a 2 x 2 cluster, a leader was paused for 5 s during `stop`. It exited 0 without saving up to 139 steps.

**Cause.** Only the disks that hold a stage wait for its leader. The follower's did, but the follower had left the
stage, so the leader no longer asked it. The other stage's disks, which the leader did ask, had exited.

**Fix.** The committer remembers the disks of its term. Once the job is stopped, it also asks those that have left their
stages, starting with the holders of the last commit.

**Test.** `test_leader_that_notices_stop_late_saves_to_the_disk_of_a_follower_that_has_left`, with 2 and 3 copies.

**Cost and limits.** None while the job runs. The limit of 8 F from bug 121 remains.

## 232: one sender without credit stopped all of a replica's backward passes

**Found by** a model-run review of the fix of bug 206, and reproduced in the simulator. It was never released.

**Symptom.** Two replicas sent to one receiver, which had a backlog. With one sender on a slow link, or holding its interpreter
lock, the healthy sender still awaited 213 and 226 of 233 gradients after 6 s. Without that fault it had all in 1.5 s.

**Cause.** `has_gradient_credit` required credit from every sender.

**Fix.** Gradients wait in one queue for each sender, and a pass takes the oldest whose sender has credit. The last stage checks
no credit: its gradient precedes the credit for a further batch on the same link, which already bounds the queue.

**Test.** `test_sender_without_credit_does_not_delay_the_gradients_of_other_senders`; both cases fail without the fix. The healthy
sender now has all gradients in 1.5 s.

**Cost.** Selecting a pass looks at each sender that has gradients waiting.

## 235: one worker's exit terminated the background processes of the others

- **Found by** an independent, model-run check of the fix of bug 29.
- **Symptom.** A factory that ran `os.system("server &")` lost its server when any worker of the machine restarted.
- **Cause.** The supervisor adopts that process as soon as the shell exits, and took every adopted process for a dead worker's.
- **Fix.** A worker stores its process id in its soft `RLIMIT_LOCKS`, which descendants inherit, and the supervisor keeps the
  processes of running workers. Linux does not enforce that limit: `flock` and `lockf` succeed with a limit of 0.
- **Earlier attempt.** An environment variable was lost when a server set its process title or cleared its environment. Making each
  worker a subreaper was rejected, since it would collect zombies. A process group for each would escape Ctrl-Z.
- **Test.** `test_background_process_of_a_worker_ends_with_that_worker_only`, with all three kinds of server.
- **Cost.** Where a sandbox refuses the limit, a dead worker's programs keep running, as in 0.3.0.

## 249: `status` listed a dead spare whose port another worker used

- **Found by** an independent, model-run check of the fix of bug 115.
- **Symptom.** After a restart with `--port` and an empty data directory, the former spare stayed in the list.
- **Cause.** The probe shows only that some worker listens at the address.
- **Fix.** Only the newest record of each address counts.
- **Test.** The end of `test_spare_that_has_exited_is_not_listed`.

## 267: a stop during a machine's start counted as a failed start

**Found by.** An independent, model-run check of the fix for bug 228.

**Symptom.** After the resume, a spare took that machine's slot during its slow start.

**Cause.** The mark that a starting machine sets on its slot remained when the job turned out to be stopped.

**Fix.** The mark includes the job's resume id, so none outlasts a resume. The pruning of worker records now also recognizes
a marked slot's holder.

**Cost and limits.** A machine that is always refused keeps its slot during one start after each resume.

## 270: a leader that noticed `stop` late could not save if a holder had died

**Found by.** An independent, model-run check of the fix for bug 230.

**Symptom.** The leader exited 0 without saving about 140 steps, although two healthy disks existed.

**Cause.** Only the disks that already held the stage waited for its leader.

**Fix.** A worker also waits for its own leader, and for those of the preceding stages that know its disk
(`Plan.disk_stage_count`).

**Cost and limits.** More workers wait, for up to 8 failure timeouts, for a dead leader that had unsaved steps.

## 275: an interrupted resume lowered the replica count silently

- **Found by** an independent, model-run check of the operator's tools.
- **Symptom.** After a `stop` during the resume, neither it nor its retry named the disks with the only copies.
- **Cause.** The warning followed two writes, and the retry saw an equal count.
- **Fix.** It precedes the first write.
- **Test.** The end of `tests/unit/test_lower_replica_count.py`.

## 340: Ctrl-C during a long optimizer step discarded that leader's unsaved steps

**Found by.** An independent, model-run test of the operator's tools.

**Symptom.** With an optimizer step of 2 s, a leader saved none of its unsaved steps, and nothing said so. `stop` on one machine did the same.

**Cause.** The other workers closed their disks within 0.75 s, since only a cluster's `stop` waited for leaders. The leader's own timeout
also counted the time of the step.

**Fix.** A worker that exits keeps its disk available for the leaders that report that they are exiting too. A leader's timeout starts when
its optimizer returns. `stop` on one machine waits as a cluster's does. A leader that gives up logs a warning.

That fix waited for about 10 failure timeouts, so a step of over 15 s still lost its steps. Three more causes were removed:

- The leader, the disks and the launcher had fixed timeouts. Now only the watchdog limits a running step, without its backoff. The supervisor
  has the launcher's timeout, and a worker restarts it while it is in a wait that has its own bound.
- With followers, the leader resigned after 8 failure timeouts, although they were exiting too. An exiting follower now stops reporting, and
  the leader resigns only if one could take over.
- A step that held the interpreter lock blocked its worker's disk, so other leaders gave up. They now wait for up to 40 failure timeouts.

**Test.** `tests/cluster/test_slow_exit.py`, with steps of 30 s for each cause, and one that never returns.

**Cost.** An exit during a hung optimizer step lasts until the watchdog kills that worker: 60 s, or 20 times its longest pass or step. A step that holds the
interpreter lock for 60 s counts as hung for the other workers. A second Ctrl-C exits at once. The reply to an identity request has a new field.

**Still open.** On a cluster, the disks wait for a leader that holds the interpreter lock only after `stop`. Waiting after SIGTERM too was built, and undone for bug 441.

## 343: a replacement machine preferred an unused slot to a dead stage

- **Found by** an independent, model-run check of the operator's tools.
- **Symptom.** With fewer machines than slots, the replacement of a stage's only machine joined another stage, and the job stalled.
- **Cause.** A worker chose at random among unused slots, and looked for dead holders only if there was none.
- **Fix.** In a job that has made a step, a worker first watches the commit and slot records for one poll. It takes a free slot of a
  silent stage, or waits for that stage's dead slot, for at most 14 failure timeouts.
- **Test.** The two `test_replacement_*` tests in `tests/unit/test_slots.py`.
- **Cost.** A further replica joins a running job one failure timeout later. A worker that has a slot still never moves.

## 349: a slow optimizer construction counted as a step

- **Found by** an independent, model-run check of clients' records.
- **Symptom.** After a start of 15 s, a hung pass was not restarted within 200 s. A construction over 60 s was killed as hung.
- **Cause.** It runs in the queue of steps, so the watchdog took it for the worker's longest step.
- **Fix.** It has the timeout of building the model, and does not raise that of passes.
- **Cost.** A construction that hangs is restarted after 10 minutes, and not after one.

## 373: a replacement that started first joined a live stage

- **Found by** an independent, model-run check of the fix of bug 343.
- **Symptom and cause.** After a resume every stage was silent, so it chose one at random, and the job stalled.
- **Fix.** While several stages are silent, it waits for up to 7 failure timeouts. It then takes one, and keeps watching the others. If its
  stage gets a replica in a lower slot while another is still silent, it frees its slot and restarts. An unbounded wait was not used, since two
  replacements for two dead stages would both wait.
- **Cost.** That wait, and a second build of the model after a move.
- **Still open.** A worker that is restarted before it has moved keeps its slot, as any does.
  `test_restarted_replacement_leaves_for_a_stage_that_stays_silent` is an expected failure.

## 382: a follower that is paused periodically does not replace a dead leader

- **Found by** an independent, model-run check of the fixes of bugs 304 and 379.
- **Symptom.** With a pause of 3.5 s every 14 s, the stage saved nothing for 98 s.
- **Cause.** The store may be restored during any pause, so each one restarts the 15 s wait for the dead leader's disk.
- **Fix.** After two whole waits that pauses have outdated, the follower asks the disks once more and does not wait for silent ones.
- **Cost.** Such a failover still takes 20 failure timeouts. If a third pause hides another leader's commits and a restore, the
  stage forks, which now fails the job and keeps both branches (bug 293).
- **Second fix.** A review restored the test's bound of four pauses, and it failed in one of four runs: a pause right after the
  confirmation started all waits again. Their count is now kept for one more failure timeout. Six runs on three cores passed.

## 398: a long pass made the leader of a random optimizer resign

**Found by.** An independent, model-run test of the core.

**Symptom.** With a gradient-noise hook, one 25 s pass at the leader stopped the stage for 12 s. The leader then resigned, and its unsaved steps were repeated.

**Cause.** Since the fix of bug 139 such a step waits for the running forward pass, and the leader counted that wait as a hung step.

**Fix.** The optimizer reports the wait, and the timeout for a hung step starts at its end.

**Cost.** The stage now waits for the whole pass, or until the watchdog kills that worker, where it changed its leader after 12 s. It lags meanwhile (bug 397).

**Open,** with the `xfail` test `test_an_optimizer_that_draws_noise_steps_during_a_long_pass`: the wait itself. Two attempts were undone.
Stepping without the lock after a timeout changed the generator of the running pass, which is bug 139. Giving the step's PyTorch calls a
private generator passed that test, but a hook that sets its own seed then drew three different values instead of one.

## 405: with two dead stages, a replacement joined a live one

- **Found by** an independent, model-run check of the fix of bug 373, which caused it.
- **Symptom.** In a job with one unused slot, one of two replacements took that slot, and a dead stage stayed without a worker.
- **Cause.** The timeout for a dead slot started only after the wait among several silent stages, so the limit on the whole wait expired first.
- **Fix.** Both timeouts run together, and the limit is 21 failure timeouts instead of 14.
- **Test.** `test_replacement_takes_a_dead_stage_despite_another_dead_stage_or_a_repair`. In the case, both replacements had the right slot after 14 s.
- **Cost.** A worker that can claim no slot of a silent stage takes a free one 7 failure timeouts later.

## 406: a repair made a dead stage look live to its replacement

- **Found by** an independent, model-run check of the fix of bug 373.
- **Symptom.** A replacement that started 3 or 6 s after a stage had died took a live stage's unused slot, and the job stalled.
- **Cause.** Another stage's leader rewrote the dead stage's locations, and any new revision counted as a heartbeat, as in bug 379.
- **Fix.** A write that changes only locations is no heartbeat, also for a spare's timeout.

## 418: SIGTERM on a slow disk discarded the unsaved steps

- **Found by** an independent, model-run test of the core.
- **Symptom.** With 0.8 s for each `fsync`, leaders exited with 64 to 376 unsaved steps, although their commits succeeded.
- **Cause.** The timeout for the last commit, about 3 s, followed only from the stage's size.
- **Fix.** It does not run while a commit is in flight, unless its disks or the store keep failing. That also covers a disk whose worker holds the interpreter lock (bug 340).
- **Cost.** An exit waits for slow commits for up to 40 failure timeouts, and so also until a hung disk or a silent store has timed out.

## 419: a short read error in the run directory ended `train`

- **Found by** an independent, model-run check of the core.
- **Symptom.** 0.3 s of `ESTALE` stopped the run with exit 1.
- **Cause and fix.** Only workers and `monitor` retried. `train` now does so for 60 s, unless the store's files are gone.
- **Cost.** A lasting read error is reported at once, but ends the command 60 s later.

## 428: a relay that held the interpreter lock stopped its stage

- **Found by** an independent, model-run test of the core.
- **Symptom.** Under tree reduction, the stage made no step during one 15 s pass of a relay.
- **Cause.** The group got another relay, but its pending sums stayed on the links to the old one, which remained open.
- **Fix.** A replica closes its link to a former relay that is overdue, and sends those sums again. The leader refuses a repeat.
- **Cost.** Those sums cross the network twice.

## 441: one machine's exit waited for another stage's long pass

- **Found by** an independent, model-run check of the fix of bug 340, which caused it.
- **Symptom.** SIGTERM to one machine took 49 s while another stage's pass held the interpreter lock.
- **Cause.** The worker kept its disk available until that leader answered, although it had announced no exit.
- **Fix.** On a cluster that is not stopped, that wait again ends after 8 failure timeouts.
- **Cost.** This reopens one variant of bug 340: after SIGTERM to every machine, a leader whose step holds the lock for longer may find too few disks.
  Its peers cannot tell it from one that has had no signal. `test_followers_wait_for_a_leader_whose_step_holds_the_interpreter_lock` shows that.

## 442: the first stage's machine drained although no other was exiting

- **Found by** an independent, model-run check of the fix of bug 56, which caused it.
- **Symptom.** Under `backprop`, SIGTERM to that machine alone waited for another stage's 50 s pass.
- **Fix.** On a cluster that is not stopped, its drain ends after 2 failure timeouts unless another stage's leader has announced one.
- **Cost.** If the other machines get SIGTERM later than that, and the step has not ended, the resume can be inexact.

## 446: a drain ended during a pass that held the interpreter lock

- **Found by** an independent, model-run check of the fix of bug 56.
- **Symptom.** In 4 of 6 stops the last stage saved one more step, and the resumed weights differed by up to 4e-4.
- **Cause.** That worker sent no reports, so the drain took it for dead.
- **Fix.** A drain without progress probes the awaited workers, and a busy one counts as progress.
- **Cost.** A stop waits for such a pass too, within the drain's 40 failure timeouts.

## 454: a full garbage collection stopped a stage with a large manifest

- **Found by** an independent, model-run check of the fixes of bugs 415 and 416.
- **Symptom.** With a million rows in memory, an election stopped the stage for 11 to 13 s instead of 1.7.
- **Cause and fix.** Each collection traversed the data set. A worker now calls `gc.freeze()` after its first build.
- **Cost.** One full collection at a worker's start. Reference cycles in its first stage are never freed.

## 710: `kinetic stop` ended no worker while standbys led every stage

- **Found by** the cluster tests at 6 pytest workers on 5 cores: two slow processes had each handed its stage to the other's standby.
- **Cause.** Only leaders poll the control record, and a worker looked only at the node of its own stage. A failure went unnoticed in the same way.
- **Fix.** A worker takes a stop or a failure from any of its nodes.

## 711: a leaving machine with an empty disk said "keep this data directory"

- **Found by** one failure of `test_departure_signals.py` in a full run on a loaded machine.
- **Cause.** A round found no staying copy. The new leader then loaded the version and saved it again, and the leaving disk deleted its file, so no round corrected that result.
- **Fix.** The warning names only stages of which the disk still has a file.
