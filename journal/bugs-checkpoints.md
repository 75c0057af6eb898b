# Bugs: checkpoints, scores and their directories

**Common cause.** A name, a link or a saved score outlived the thing that it described, or an export depended on more than the
saved versions. Each entry describes the code at the time of its fix.

## 5: the monitor exported another job's model

- **Found by** the model-run `monitor` check (`monitor_exports_other_job`).
- **Symptom.** After the job file was edited for the next job, the running monitor exported that job's weights, deleted its
  own job's checkpoints for them, and exited 0.
- **Cause.** Every export and evaluation parsed the job file again.
- **Fix.** They use `Run.reopen`, which keeps the store settings from the start and makes each request conditional on the run id.
- **Test.** `test_monitor_follows_its_job_after_the_job_file_is_edited` in `tests/cluster/test_run_results.py`.

## 9: an existing `final` was reported as the result

- **Found by** the model-run `reports` and `operator` checks (`existing_final_checkpoint`, `rollback_keeps_old_final`).
- **Symptom.** An early export named `final`, or the result from before a backup was restored, was reported with its old
  score. The trained weights were never exported.
- **Cause.** The export was skipped if the name existed, and scores were looked up by name.
- **Fix.** The manifest records the checksum of each exported version. At the monitor's start and at the job's end,
  `training/final_checkpoint.py` compares these with the commit records, and the weights if they differ. A `final` of this run
  that is not the result is renamed to `superseded-NNNNNN`. Each score records its manifest's digest, and the monitor
  verifies the model file that it scores.
- **Rejected.** Comparing microbatch counts or ledgers: a job that is trained again from a backup ends with the same ones.
  Refusing at the end: a scheduler then releases the workers that hold the only copies of the result.
- **Test.** The tests of `final` in `tests/cluster/test_run_results.py`.
- **Cost.** One optional field each in the manifest and in `scores.json`. A `final` of an earlier release has no version
  checksums, so on a cluster whose workers have exited only its steps and ledgers are compared.

## 10: deleting `scores.json` deleted the best checkpoint

- **Found by** the model-run `operator` check (`rescoring_deletes_best`).
- **Symptom.** After the file was deleted as an error advised, `best` moved to the newest checkpoint and retention deleted the best one.
- **Cause.** Only the newest unscored checkpoint was evaluated, and retention protected only scored ones.
- **Fix.** Every checkpoint that has no score at the monitor's start is retained until it has one. All are evaluated before
  `best` moves or early stopping is decided. An interrupt in between leaves them unscored, and so protected at the next start.
- **Test.** `test_checkpoints_are_scored_before_retention_after_the_scores_are_deleted` in `tests/cluster/test_run_results.py`.
- **Cost.** Until they are scored, those checkpoints are kept in addition to the protected ones. One that cannot be evaluated stays.

## 31: a restart needed the `initial_weights` file

**Found by.** The independent, model-run check `review`.

**Symptom.** After the file was deleted, one worker's restart failed a PyTorch job whose stages had all saved steps. So
did a resume, or a restore of one of its checkpoints.

**Cause.** Every build of the model read the file.

**Fix.** The job record has the file's SHA-256. A worker that lacks that file builds its stage from the stage's saved
version, or from the checkpoint of a restored run. Checks that need no particular weights use the factory's. Replicas
may then be built from different versions, so a version lists the buffers and frozen parameters that have ever changed,
and the leader always sends those.

**Rejected.** Only skipping the file is wrong with several replicas, because a leader does not send unchanged frozen
parameters. Sending them would add their size to every step.

**Cost and limits.** Each machine hashes the file once at start. A worker without it fetches one version file. Only the
last stage gets the saved values of a loss module, so heads then use the factory's. The monitor cannot score the start
without the file, and says so.

## 33: a checkpoint waited for a lagging stage's whole backlog

**Found by** the model-run check of known faults.

**Symptom.** Behind a slow stage, periodic checkpoints ceased and requests timed out. Under `delayed`, a stage could miss a
cut without a fault, and one step of 2 microbatches once applied 59.

**Cause.** A cut had to follow a step that the first stage had not issued, up to K steps ahead of the lagging stage. Under
`delayed`, the sums of later steps overtook those of the cut's step, which then stayed open and collected all of them.

**Fix.** While it leads by more than a round trip and 32 steps, the first stage places advance cuts an eighth of its lead
apart. A request gets the first one that the last stage has not reached, and the exporter refuses one that lacks a step which
every stage had saved. Under `delayed`, the first stage issues nothing past a cut until that is complete, and a stage gives
up a cut that has been overtaken.

**Test.** `tests/simulation/test_checkpoint_latency.py`. With K = 400, a request's cut was about 400 steps ahead of the slow
stage, and is now within 67. With delayed sums, six requests under `delayed` missed up to 8 cuts and merged up to 14 batches
into a step of 2; now none and 3. Kills and requests did not stall a stage that awaits true gradients. The simulator no longer
allows `delayed` a missed cut. The case writes 14 checkpoints.

**Cost.** Up to 24 more pins a stage during lag, and at most `buffer_bytes` of them on a disk. A checkpoint behind a lagging
stage lacks the steps that only the earlier stages had saved. Under `delayed`, each checkpoint drains the pipeline. The commit
record and the version's state each have a new field.

**Limits.** If a stage's state is large beside `buffer_bytes`, it gets fewer pins and the wait is longer. A crash that replays
the backlog discards the cuts inside it.

## 40: `checkpoint --final` hung on a read-only run directory

- **Found by** the model-run `operator` check (`export_needs_writable_store`).
- **Symptom.** It waited for the store without end.
- **Cause.** The export first recorded its versions in the store, and took the failed write for an outage.
- **Fix.** For a finished run on one machine, that record is optional.
- **Cost.** The audit does not count such an export.

## 49: an evaluation mixed versions that were hundreds of steps apart

- **Found by** the model-run `learning` check (`evaluation_mixes_versions`).
- **Symptom.** After a pause, step 1,500 of one stage was scored with step 596 of another, and that score refuted a
  divergence.
- **Cause.** Any version at or past the target count was accepted, and a stage that cannot commit during a pause passes it
  by far.
- **Fix.** A version is taken again if it trails the newest by more than 1% and by more than two commits of the stage that
  commits most often. Exact cuts were rejected, since each evaluation would then be a checkpoint request.
- **Cost.** An evaluation may wait for further commits. The versions of a periodic sample can still be two commits apart;
  checkpoints are exact.
- **The verdict** no longer relies on the alignment. A sample refutes a rise only with the training loss that its own weights
  score on the 32 microbatches before it, if that is higher than the reported one. A mismatched model therefore vouches for
  nothing. Test: `test_sample_of_mismatched_stages_does_not_vouch_for_a_low_training_loss`. Cost: those 32 microbatches.
- **Still open** for the logged figure (`test_versions_are_of_the_same_step`). Exact cuts were examined again and not built:
  under `"delayed"` a cut drains the chain, and evaluation must hold no stage back.
- **A further attempt** took each sample from a requested cut, under the default rule. The versions were exact. But each evaluation
  then announced a checkpoint that nobody had requested or written, was scored a second time, and used one of the two pins
  and the 32 audit records of real requests. Separate requests for samples need a change of the commit record, which was not made.

## 50: a resume forgot the lowest held-out loss

- **Found by** the model-run `operator` check (`resume_forgets_lowest_loss`) and the `monitor` check.
- **Symptom.** A run that ended far above its best exited 0, and TensorBoard lost the earlier curve.
- **Cause.** Without a scored checkpoint, a resume assumed that the held-out data had changed, and logged step 0 again.
- **Fix.** It compares the score of the initial weights instead. Replaced scores also clear the training loss that they
  vouched for.
- **TensorBoard** discards a curve from the step of each new point on, which also happened after a real change of data or
  metrics, after a slow evaluation, and with a further job in the directory. Such points now go to a subdirectory. Test:
  `test_no_tensorboard_curve_goes_back_across_restarts_and_jobs`.

## 103: a blocked callback or terminal suspended checkpoints

- **Found by** the model-run `monitor` check (`blocked_output_stops_checkpoints`).
- **Symptom.** No checkpoint was taken while training went on.
- **Cause.** Only the blocked thread refreshed the status that the other tasks test for progress.
- **Fix.** Another thread refreshes a status that has not changed for 2 s, and stops the job if early stopping is due.
- **Cost.** Log lines are queued. They and the command's exit wait until the owner's thread continues.

## 111: the changelog's `predictor.hidden_width` step was refused

- **Found by** the model-run `operator` check (`upgrade_step_refused`).
- **Cause.** A resume compared the setting as written, although the value was the old default.
- **Fix.** For a job of format version 1 or 2, an unset width equals that default, at a resume and at a restore.

## 112: the printed recovery command was refused

- **Found by** the model-run `operator` check (`recovery_command_refused`).
- **Symptom.** After a failed extension of a run, the command asked for a longer job.
- **Cause.** The healthy checkpoint held the earlier run's settings.
- **Fix.** The command has a `--set` for each setting that differs from the checkpoint's.

## 118: a damaged checkpoint stayed `best`

- **Found by** a model-run test of the clients.
- **Symptom.** Retention deleted intact checkpoints, and `train` reported the damaged one.
- **Cause.** Selection tested only that the directory exists.
- **Fix.** The best and the last healthy checkpoint are verified at a resume, before each periodic checkpoint and before
  `best` is linked. A damaged one is logged and kept, and loses its score.
- **Cost.** Those one or two checkpoints are read twice for each periodic checkpoint.

## 123: without the start's score, a regression exited 0

- **Found by** the model-run operator's tools check.
- **Symptom.** If the monitor could not read the `--from` checkpoint or `model.initial_weights`, it compared the result with
  its first checkpoint, or with itself.
- **Cause.** Only the monitor scored the start, and it may run later or on another machine.
- **Fix.** The process that creates the job scores the start on 8,192 held-out frames, and the job record keeps that score with
  a summary of those frames. If the held-out data has changed too, only the training loss can judge, and a warning says so.
- **Cost.** One more build of the model and that evaluation when such a job is created.

## 124: a resume without `initial_weights` started a stage at random

**Found by.** An independent, model-run test of the operator's tools.

**Symptom.** A job that was stopped before stage 1 had started was resumed without the setting. Stage 0 was pretrained
and stage 1 random, with exit 0. A later resume or restore without the setting also switched to the rule for random
weights.

**Cause.** Only joining workers were checked for a missing setting, and the resume had removed it from the job record.

**Fix.** A resume or restore inherits the setting. Workers do not start without the file while a stage has no saved
version.

**Cost and limits.** None.

## 125: a cluster's stages started from different `initial_weights`

**Found by.** An independent, model-run test of the operator's tools.

**Symptom.** A `best` link moved between two machines' starts, and the stages started from two models, with exit 0.

**Cause.** The job record had no digest of the file.

**Fix.** It has the file's SHA-256. A machine checks it when it joins, a worker after it has read the file, and the
monitor before it scores the start.

**Cost and limits.** A run of an earlier release adopts the file that it finds at its first resume.

## 128: a corrected metric kept its old scores

- **Found by** a model-run test of the clients.
- **Symptom.** `best`, retention and early stopping used scores of the old metric.
- **Cause.** A resume compared only the oldest checkpoint's score.
- **Fix.** It evaluates every kept checkpoint.
- **Cost.** One evaluation for each kept checkpoint at every resume, beside training.

## 129: a killed export blocked its retry

- **Found by** a model-run check of the checkpoint leads.
- **Cause.** An export into an existing directory left hidden files there, and the retry requires an empty directory.
- **Fix.** An export locks the directory while it writes. The next one removes those files, unless the directory has any other.
- **Test.** `tests/cluster/test_export_directory.py`, which ends the export at each of its five renames.

## 178: the recovery command was refused by the allowlist

- **Found by** an independent, model-run check of the fixes of bugs 99 and 112.
- **Symptom.** A run from another account's or release's checkpoint failed early, and its printed command was refused.
- **Cause.** The job file's functions were allowed for the new job's import paths only, and the command names the old checkpoint.
- **Fix.** For the checkpoint from which the run started, the command repeats the job file and its options.
- **Failed attempt (bug 215).** Allowing the functions for the checkpoint's paths too made
  `evaluate` import the new project's module for the old project's checkpoints.

## 192: each resume suspended retention

- **Found by** an independent, model-run check of the fix of bug 10.
- **Symptom.** With evaluation slower than `checkpoint_seconds`: 4, 14 and then 30 checkpoints against a bound of 5.
- **Cause.** Retention waited until every kept checkpoint was scored again, and the next resume protected the surplus.
- **Fix.** Meanwhile it protects only those that have a score. An unscored checkpoint is protected only if `scores.json` was
  lost or is of release 0.3.0; the file lists those.
- **Cost.** Slow evaluation may skip an inherited checkpoint, as it skips others.

## 207: one damaged checkpoint kept every old score in use

- **Found by** an independent, model-run check of the clients.
- **Symptom.** After the held-out data changed, `best` kept its old score of 0.975 instead of 1.287.
- **Cause.** Any error while scoring again declared all saved scores current.
- **Fix.** Every scored checkpoint is verified first, and a damaged one is left out. After another error the saved scores are
  dropped, and each checkpoint is retained until it is evaluated by itself.
- **Cost.** A resume reads each kept checkpoint whole.

## 239: The evaluations of a cached factory shared a layer's cache

**Found by** an independent, model-run check of the fix of bug 73.

**Symptom.** `train` reported a held-out loss of 0.5708 for a checkpoint whose loss was 0.1042.

**Cause.** Each evaluation relied on the factory for a new model, but a cached factory returns the same one.

**Fix.** With such a factory, an evaluation first makes a training pass, which drops the cache as it does in plain PyTorch.

**Cost.** That pass.

## 250: the same command did not resume once its `--from` checkpoint was deleted

- **Found by** an independent, model-run check of the operator's tools.
- **Symptom.** The earlier run's retention deleted the checkpoint, and `train` and `worker` then exited 1 at every restart.
- **Cause.** Both opened the checkpoint before they read the stored job.
- **Fix.** A missing checkpoint is ignored, with a warning, if the run was restored and each stage has saved a version.

## 251: a finished cluster job could not be exported once its data was gone

- **Found by** an independent, model-run check of the operator's tools.
- **Symptom.** After the shards were deleted, one worker's restart failed the job. All workers exited, and `resume` was refused.
- **Cause.** Only running workers serve their disks, and every start opened the data.
- **Fix.** In a finished job, `resume` and `worker` continue after a data error, and a worker that cannot build its stage only
  serves its disk.
- **Tests.** Two in `tests/cluster/test_deleted_inputs.py`.
- **Cost and limits.** Such workers lead no stage and so repair no copies; `status` says that the copies are unverified.

## 265: abandoned requests moved the next cut to the end of a backlog

**Found by.** An independent, model-run check of the fix for bug 33.

**Symptom.** After eight requests that timed out, the next waited for 600 steps of a lagging stage instead of 30.

**Cause.** Each request got a later advance cut than the previous one, in case a stage had missed that.

**Fix.** While there is a backlog, a request reuses the unreached cut of an abandoned one. A first attempt also let
overlapping exports share it, which an existing test forbids. They keep distinct cuts, of which the leases allow two.
An exporter that cannot use it writes `rejected_cut` to the control record.

**Also fixed.** Advance cuts were at least a quarter of `commit_seconds` apart, so a backlog that formed within one period had few. Now only the
commits' own duration limits them, to a quarter of the time.

**Cost.** One new field in the control record. While a backlog forms, up to 24 commits can come sooner than `commit_seconds`.

**Still open.** `tests/known_bugs/test_checkpoint_backlog.py` shows both variants.

- Each cut needs a commit, so slow commits leave larger gaps. Closing them would pause the first stage at each cut, although it must train through lag.
- A request after an exporter was killed by SIGKILL gets the next cut. A prototype waited until every other lease was renewed or had expired. It passed that
  test, but delayed such a request by four renewal periods even without a backlog. It also delayed every overlapping request, which
  `test_only_the_cut_of_an_abandoned_request_is_reused` forbids, so it was dropped.

## 266: each restart before the first score protected one more checkpoint

**Found by.** An independent, model-run check of the fix for bug 192.

**Symptom.** Seven starts of a monitor with a slow metric left 7 checkpoints, with `checkpoint_count = 2`.

**Cause.** `scores.json` was first written with the first score, and its absence was taken for a lost file.

**Fix.** It is written before each periodic checkpoint.

**Cost and limits.** The file may list no score.

## 271: a checkpoint request paused stages that could not save

**Found by.** An independent, model-run check of pushback.

**Symptom.** With too few reachable disks, one request stopped stage 0 after 85 unsaved steps instead of 1,000.

**Cause.** A cut's step waits for the previous commit, since the pin needs its own snapshot. That commit never ended.

**Fix.** No cut is placed while a stage cannot save. A stage that has waited 4 failure timeouts at a cut, unable to save,
gives it up, and the exporter requests another. A first attempt gave it up at once, and lost cuts that a stage reached just
after an outage.

**Cost and limits.** A cut that was placed before the fault was noticed still pauses each stage once for that time.

## 274: the monitor renamed the link from which machines were restoring

- **Found by** an independent, model-run check of the operator's tools.
- **Symptom.** With `--from output/checkpoints/best` and the same `output` for the new job, later machines exited 1.
- **Cause.** The monitor renames another run's `best`, and each machine resolved the link itself.
- **Fix.** If the path is missing, a machine uses the checkpoint beside it that the job record names, and verifies its digest.

## 276: a resume without the start's file erased the held-out history

- **Found by** an independent, model-run check of the fixes of bugs 50 and 207.
- **Symptom.** A sound run exited 1 after it was resumed before its first checkpoint, with `model.initial_weights` deleted.
- **Cause.** A resume scores the start again to detect changed held-out data. That failed, and every score was dropped.
- **Fix.** The examples are then compared with the sample that the job recorded. If they match, the periodic history is kept.
- **Cost.** Such a resume reads that sample of 8,192 frames. It notices no change beyond it, and no edit of the loss.

## 277: the printed recovery command was refused for a run's own checkpoint

**Found by.** An independent, model-run check of upgrades.

**Symptom.** A run of 0.3.0 was resumed from another working directory and failed. Its recovery command exited 1, naming the
allowlist.

**Cause.** The command included the job file only for the checkpoint from which the run had started.

**Fix.** It also does whenever the allowlist does not resolve the checkpoint's functions.

**Cost and limits.** A run that was resumed without a job file has none to name.

## 282: one exporter with a blocked terminal stopped all checkpoints

**Found by.** An independent, model-run check of the operator's tools.

**Symptom.** After Ctrl-S on one `kinetic checkpoint`, periodic checkpoints ceased and other requests timed out.

**Cause.** The exporter blocked in `on_wait` while its thread kept renewing its lease.

**Fix.** The lease is not renewed once `on_wait` has blocked for 2 s. When it returns, the exporter uses a later request's
cut.

**Cost and limits.** Other requests wait once for the lease to expire, which takes 4 failure timeouts.

## 286: periodic checkpoints could be late by up to a period

**Found by.** An independent, model-run reading of the code, and then reproduced.

**Symptom.** After a restart, or after one failed checkpoint, a due checkpoint waited for up to `checkpoint_seconds` more.

**Cause.** The timer of bug 203 also began at a "Best checkpoint" entry, which an evaluation logs later. A failure restarted
it too.

**Fix.** That entry is ignored, and a failed checkpoint is repeated within 30 s.

**Test.** `test_entry_for_the_best_checkpoint_does_not_restart_the_checkpoint_timer` and
`test_failed_periodic_checkpoint_is_repeated_before_the_next_period`.

**Cost and limits.** A lasting failure costs an export and an error entry every 30 s.

## 287: a blocked evaluation kept `checkpoints/final` from being written

**Found by.** An independent, model-run reading of the code, and then reproduced.

**Symptom.** A job completed while the user's held-out data set was blocked, and no final checkpoint appeared.

**Cause.** The export waited for the evaluation's thread without a timeout.

**Fix.** It waits for 5 s, writes the checkpoint, and then says what it is waiting for.

**Cost and limits.** The command still exits only once the evaluation returns, since the verdict needs a score.
That breaks no promise, and `docs/monitoring.md` states it.

## 288: `best` could dangle while an evaluation was pending

**Found by.** An independent, model-run reading of the code, and then reproduced.

**Symptom.** The link named a deleted checkpoint.

**Cause.** The link does not move while evaluations are pending, but retention protected only the newest best score.

**Fix.** Retention also protects the link's target.

**Cost and limits.** One more checkpoint until the link moves.

## 296: a worker without its `--from` checkpoint did not wait for etcd

- **Found by** an independent, model-run check of the fix of bug 250.
- **Symptom and cause.** It exited 1, since that read of the store was not retried.
- **Fix.** It is retried like the other reads at start.

## 317: a write-protected checkpoint blocked every resume

- **Found by** an independent, model-run check of the fix of bug 286.
- **Symptom and cause.** Retention hid it and could not delete it, and each start failed on the hidden directory.
- **Fix.** Retention keeps a read-only checkpoint.
- **Cost.** It counts towards `checkpoint_count`.

## 318: a partly deleted `--from` checkpoint blocked restarts

- **Found by** an independent, model-run check of the fix of bug 250.
- **Symptom and cause.** Workers exited 1, since only a missing directory was ignored.
- **Fix.** Any unreadable checkpoint is ignored once each stage has saved a version.

## 320: another user's periodic checkpoint blocked every resume

- **Found by** an independent, model-run check of the fix of bug 317.
- **Symptom.** After `chown -R nobody` of one periodic checkpoint, each resume exited 1 with "Permission denied".
- **Cause.** Retention tested only the mode bits, hid the directory, and could not delete it. Each start then failed on the
  hidden directory.
- **Fix.** Retention also asks `os.access`, and a hidden directory that cannot be deleted does not fail a start.
- **Test.** `test_checkpoint_of_another_user_blocks_neither_retention_nor_a_resume`, which needs root.
- **Cost.** Such a checkpoint counts towards `checkpoint_count`.

## 361: a low disk released requested pins, and checkpoints timed out

- **Found by** an independent, model-run check of the fix of bug 338, which caused it.
- **Symptom.** With 16 stages on a disk that was 78% full, `checkpoint --timeout 30` failed after up to 30 cuts.
- **Cause.** A cut travels with the batches, so a stage could pin it before its next poll showed the request, and release it at once.
- **Fix.** A leader releases a pin only after a successful poll that started after the pin. Each of the case's five requests now takes
  one cut and about 2 s. Keeping every pin that the first stage has not saved was rejected: that stage may need their space to save.
- **Cost.** A new unrequested pin stays on a low disk until the next poll.

## 391: a worker was refused after an export had replaced its `--from` checkpoint

- **Found by** an independent, model-run check of the operator's tools.
- **Symptom.** With `--from latest`, a restart exited 1 once `latest` held an export of the same job.
- **Cause and fix.** Any other digest was refused. The run's own export at the original path now counts as a deleted checkpoint.
  At another path it is still refused, since the user may expect a rollback.

## 443: a `--from` link that was moved to the run's own export was refused

- **Found by** an independent, model-run check of the fix of bug 391.
- **Symptom and cause.** The job records the link's target, so the new target was another path.
- **Fix.** The run continues, with a warning. Its own `best` is still refused, since the user may expect a rollback.
