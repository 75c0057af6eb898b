# 34: a pass that always hangs failed the job only after 5.7 hours (fixed for blocked passes)

- **Found by** the model-run check `review`; [bugs-membership-and-exits.md](../bugs-membership-and-exits.md) has a failed attempt.
- **Cause.** Each of five timeouts is four times the previous one, so that a long pass finishes in the end.
- **Fix.** The timeout of a pass or step grows only twice while its worker and all descendants have used under a tenth of a core. A deadlock or a dead mount fails the job after 3,180 s instead of 20,460.
- **Result.** At a failure timeout of 0.5 s, a sleeping pass was killed after 20, 80, 320, 320 and 320 s, and the failure was recorded. That `train` did not exit then was [bug 1300](1300-train-waits-after-failure.md).
- **Cost.** A valid first pass that waits for over 640 failure timeouts without computing now fails the job; a higher failure timeout admits it. The processor time is read only from the third crash on.
- **Test.** `test_timeout_stops_growing_only_for_a_blocked_pass` in `tests/unit/test_worker_process.py`.
- **Limit.** At a failure timeout of 0.25 s, a blocked worker's heartbeats used 0.13 of a core, so its timeouts grew as before.
- **Open.** An endless loop (`tests/known_bugs/test_permanent_hang.py`, xfail). Until it ends, a long computation looks the same, so any lower limit would fail a valid job.
