# Bugs: commands, terminals and reports

**Common cause.** A signal, a closed stream, a callback or a text from elsewhere reached a client in a state that it had not
expected. Each entry describes the code at the time of its fix.

## 36: a very long error message hung a cluster's job

**Found by.** The model-run check `monitor`.

**Symptom.** With an exception of over 1.5 MiB, the worker reported an unavailable store without end.

**Cause.** etcd refused the size of the control record, and the worker retried.

**Fix.** `update_control` keeps 16,000 characters from each end of a failure, and escapes characters that cannot be
encoded.

**Cost and limits.** The middle of a long error is only in the worker's output and log.

## 70: `--set ...=False` passed a true value

- **Found by** the model-run `connectors` check (`set_false_becomes_true`).
- **Symptom.** A factory got the string `"False"` and turned its option on.
- **Cause.** `--set` takes any value that is not TOML for a string.
- **Fix.** Other spellings of `true`, `false` and `none` are refused unless they are quoted.
- **Cost.** The strings `True`, `False` and `None` need quotes.

## 102: a closed terminal or pipe ended training

- **Found by** the model-run `monitor` check (`train_ends_without_stderr`).
- **Symptom.** The workers were stopped at the next progress line.
- **Cause.** The write error propagated into the loop that follows the run.
- **Fix.** The command line discards what it cannot write to stderr, and `train` and `monitor` also to stdout. A worker's
  last flush no longer changes its exit code.

## 105: the audit reported P4 for one long clip

**Found by.** The model-run stress check.

**Symptom.** `audit` exited 1 without a fault.

**Cause.** It took every batch's size from the job's first batch.

**Fix.** A replica records a batch that it holds alone as at most `buffer_bytes`. With more batches it records the full
count.

**Cost.** The audit's peak omits a lone batch's excess. Records of earlier releases are judged as before.

## 106: a run that crashed five times was reported as stopped

- **Found by** the model-run `monitor` check (`crashed_run_reported_as_stopped`).
- **Symptom.** `status` said `stopped`, no file had the cause, and `train` named no checkpoint.
- **Cause.** The supervisor printed the cause only to stderr.
- **Fix.** A worker logs its exception and passes it to the supervisor, which records it as the failure of a run on one machine
  once the other workers have saved their steps. A cluster's job does not fail, since a spare can continue it.

## 108: the API failed inside an event loop

- **Found by** the model-run `monitor` check (`api_in_event_loop`).
- **Symptom.** In a notebook or a coroutine, `monitor_run` and `export_checkpoint` raised `RuntimeError` for a cluster's job.
- **Cause.** `Run._run_requests` started a second event loop in the caller's thread.
- **Fix.** It uses another thread if the caller's has a running loop. Otherwise it stays in that thread, where Ctrl-C cancels a fetch.
- **Test.** `test_result_of_a_cluster_is_exported_inside_an_event_loop` in `tests/cluster/test_run_results.py`.
- **Cost.** Inside an event loop, an interrupt waits for the current fetch.

## 109: an undecodable file name in an exception crashed `train`

- **Found by** the model-run `monitor` check (`undecodable_error_text`).
- **Symptom.** `train` ended with `UnicodeEncodeError`, or a failed job was reported as stopped.
- **Cause.** msgspec refuses lone surrogates.
- **Fix.** `text.escape_text` escapes them in log entries and in a job's failure.

## 110: the Slurm example was not requeued while etcd paused

- **Found by** the model-run `operator` check (`slurm_requeue_lost`).
- **Symptom.** The script exited 1 at the time limit, and the job ended.
- **Cause.** It called `kinetic status` once, under `set -e`.
- **Fix.** It retries for 240 s, and requeues if there is still no answer.
- **Cost.** A lasting outage of etcd uses one more allocation.

## 113: Ctrl-C during an evaluation aborted the process

- **Found by** the model-run `monitor` check (`interrupt_during_evaluation_aborts`).
- **Symptom.** `train` ended with SIGABRT instead of exit code 130.
- **Cause.** The interpreter finalized while a daemon thread was inside PyTorch.
- **Fix.** The evaluation thread is no daemon.
- **Cost.** The process exits only after the current held-out batch. The workers stop before that.

## 114: a second Ctrl-C hung `prepare`

- **Found by** the model-run `connectors` check (`prepare_hangs_on_second_interrupt`).
- **Symptom.** The command and its pool slept until another signal arrived.
- **Cause.** The second interrupt ended `executor.shutdown` before the processes had their stop message.
- **Fix.** The shutdown runs in another thread, which gets no `KeyboardInterrupt`.
- **Cost.** None. The command still waits for its running tasks.

## 116: escape sequences in an error reached the terminal

- **Found by** the model-run `monitor` check (`escape_sequences_reach_terminal`).
- **Symptom.** Text from the data cleared the screen of `train` and `status`.
- **Cause.** Messages were printed unchanged.
- **Fix.** `text.escape_text` escapes control characters in failures, log entries, status reasons and the final error.

## Bugs 176 and 177: a closed terminal still failed workers

- **Found by** an independent, model-run check of the fix of bug 102.
- **Symptom.** After a logout, a `print` in the factory failed the job at the next restart (176). With a closed pipe, the
  watchdog's warning ended the supervisor (177).
- **Cause.** Only the launcher ignored write errors; the supervisor is another interpreter.
- **Fix.** It and its workers ignore them too. Its own messages are dropped if stderr would block.

## 208: three faults of the clients

Found by an independent, model-run check of the client leads. None of the fixes has a cost.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A second Ctrl-C during a long evaluation batch ended with SIGABRT | It interrupted the wait for that thread | Once the command has returned, a signal exits at once with 130 | `test_interrupt_during_a_long_held_out_batch_exits_130` |
| With SIGCHLD ignored, one killed worker ended the run | The supervisor inherited that | It and the command restore the default | `test_worker_restarts_if_the_caller_ignores_sigchld` |
| `monitor` exited 1 when run again after an early stop | It tested the stop before its scores were current | It completes the scores first | `test_monitor_directory_serves_an_early_stop_twice_and_then_another_job` |

## 210: the recovery command's `none` was read as a path

- **Found by** an independent, model-run check of the fix of bug 112.
- **Cause and fix.** `--set` took a path setting's text literally. `none` now unsets it, as it does every other setting.
- **Cost.** A file of that name is `./none`.

## 247: a worker without standard output crashed at every exit

- **Found by** an independent, model-run check of the fix of bug 102.
- **Symptom.** After `kinetic worker ... >&-`, `stop` made the workers restart five times, and the command exited 1.
- **Cause.** Python sets a closed stream to `None`, and the worker flushed it before `os._exit`.
- **Fix.** The supervisor gets `/dev/null` for a closed stream. That also keeps a data file from taking its descriptor.

## 332: signal during epoch read

- **Found by:** An independent, model-run check of the commands.
- **Symptom:** During "Reading one epoch", SIGTERM took effect only after the read, and SIGKILL left the reading processes.
- **Cause:** The pool's shutdown waited for its tasks, and its processes did not watch their parent.
- **Fix:** An exception kills the pool, and the kernel kills its processes when the parent dies.

## 335: `sys.exit` in a metric ended all evaluation silently

- **Found by** an independent, model-run check of the fix of bug 34.
- **Symptom.** Later checkpoints were deleted without a score, and `train` exited 0 without a final one.
- **Cause.** The evaluation's handlers caught only `Exception`, so `SystemExit` ended its thread, and later the command.
- **Fix.** The evaluator and the checks of a PyTorch model turn `SystemExit` into an error, as they do any other exception.
- **Cost.** If a program's own signal handler calls `sys.exit` during such a call in the main thread, it gets that error too.

## 341: `create_credentials` raised AttributeError for a string

- **Found by** an independent, model-run check of clients' records.
- **Cause and fix.** Unlike the other API functions, it did not convert its argument to a `Path`. It does now.

## 344: `monitor` gave up on a finished job whose workers started slowly

- **Found by** an independent, model-run check of the operator's tools.
- **Symptom.** The workers needed 80 s to open their data, and `monitor` exited 1 without `final`.
- **Cause.** The final export waited 60 s, although a start may take 400 failure timeouts.
- **Fix.** In a cluster it waits for the sum of both, 660 s by default. That also applies to an outage of etcd.
- **Cost.** The error for workers that never return comes that much later.

## 351: `sys.exit` in the callback ended training with exit 0

- **Found by** an independent, model-run check of the fix of bug 335.
- **Symptom.** `train` ended early, without a message or a final checkpoint.
- **Cause.** The publisher caught only `Exception`, around the call and around the import.
- **Fix.** `SystemExit` is logged like any other failure of the callback, and is a `ConfigError` in its import.
- **Tests.** The two `test_sys_exit_*` tests in `tests/cluster/test_client_faults.py`.
- **Cost.** A callback cannot stop the run with `sys.exit`. Nor can a program's own signal handler while the callback runs; it must raise
  `KeyboardInterrupt`.

## 356: the Slurm script exited 1 at an early stop after a node failure

- **Found by** reading, in an independent, model-run check of the operator's tools; reproduced with stub commands, not with Slurm.
- **Symptom.** The script exited 1 and ended the monitor before it had concluded.
- **Cause.** Early stopping ends the workers first, and `srun` then exits with the status of the failed task.
- **Fix.** If the job is stopped, the monitor's exit code decides, as it does for a failed job.

## 383: `asyncio.CancelledError` in the callback ended the run

- **Found by** an independent, model-run check of the fix of bug 351.
- **Cause and fix.** It is no `Exception`. It is now logged like one.
