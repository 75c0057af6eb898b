# 1300: `train` did not exit after a blocked pass had failed the job

- **Found by** a model-run check of the fix of [bug 34](34-permanent-hang.md), on real workers.
- **Symptom.** The failure was in the control record, and `train` kept running. It had also printed no progress.
- **Causes.** The command runs the user's code too, and waited for it without a timeout in two places. Stack dumps showed both.
  1. The summary at the start measures one pass. That pass blocked, so the command never began to follow the job, and took no checkpoints. This was the reported case.
  2. With a blocked evaluation, `conclude_failure` joined the evaluation's thread for ever, and would then have evaluated the remaining checkpoints.
- **Wrong guess.** The join was taken for the cause of the reported case. If only the workers' passes block, `train` exits at once.
- **Fix.** `UserProcess.limit_calls` kills a call that has finished no batch for 400 failure timeouts, the time that a worker has for its build. Later calls then fail at once, so the wait does not grow with the number of checkpoints.
  It applies during the summary and after a failure. A failure that waits for over 5 s prints a warning.
- **Rejected.** A timeout of the join alone: the next evaluation blocks again. No evaluation after a failure: the error would name an older checkpoint as the last healthy one.
- **Result.** At a failure timeout of 0.5 s, the first job's `train` began to follow it after about 200 s, and exited 1 at the failure; without the fix it still ran 7 minutes after the failure.
  The second exited 1 after 3.5 minutes; without the fix it still ran after 13.
- **Tests.** The two for bug 1300 in `tests/cluster/test_blocked_evaluation.py`, and one of the timeout in `tests/unit/test_user_modules.py`.
- **Cost.** One message a second during an evaluation; not measured. A pass of over 400 failure timeouts loses one line of the summary, or the scores that follow a failure.
- **Limits.** The result of a job that finishes or stops early still waits for its evaluation, and a monitor's start for its check of the data. A job without factories evaluates in a thread, which cannot be killed.
