# 482: `status` marked healthy replicas as slow

- **Found by** the project's own [replay of a busy machine's run](../status.md#status-on-a-busy-machine-bugs-480-to-485).
- **Symptom.** At 4 x 3 with one replica throttled 8 times, 50 reads marked another replica 143 times, and 20 times after a first fix.
- **Cause.** `status` compared the replicas' pass times itself.
- **Fix.** It shows only the worker's own [verdict](../lag-verdict.md), which also routes the batches. The figure of 20 predates that, and the case had not been run again.
- **Rerun.** One run on three cores of a machine with five runnable processes for each core: the throttled replica was marked in 50 of 50 reads, and another one once.
  The simulator, with passes that vary by 50 or 90%, marked none in 30 reads each. A false verdict of the worker itself is bug 697.
- **Independent check.** 4 x 3 without an injected fault, 100 reads each. With passes of 50 ms, and workers that waited for a core for a median 15% of the time, no replica was marked.
  With passes of 20 ms, beside three other jobs on the same three cores, there were 33 marks. That starvation is lag by definition, so neither run shows a false mark.
- **Test.** `test_replica_with_long_passes_is_not_named_unless_its_worker_reports_lag`.
- **Cost.** None.
