# 881: failures took over the time that lag had cost

- **Found by** a model-run check of the dashboard in a browser.
- **Symptom.** Lag of 0:48 and failures of 1:30 were shown as 0:05 and 2:15. A 10 s freeze soon after lag was charged 0:31.
- **Causes.** Outages were charged first and in full, and lag got the rest. Three errors inflated or hid them:
  1. Two stages that were down together each claimed the whole time.
  2. A stage that had run ahead replays its lead after a failure, without a step. That counted as its outage, although the later stages ran at full speed.
  3. A stage that showed lag just after another stage's outage was charged its whole wait as lag.
- **Fix.** Outages share the time for which the last stage has stalled. They get more only if one stage claims more, or no slowdown explains it. The `Timekeeper` leaves out the replay and the wait. No record or message has changed.
- **A later correction.** A rollback of unsaved batches restarted the timeout after which a replay is left out, which moved up to 1.5 s from lag to each such failure.
- **Options, with numbers:** [lag-cost.md](../lag-cost.md#faults-that-overlap).
- **Test.** The four tests that name the bug in `tests/simulation/test_lost_time.py`.
- **Cost.** None expected, not measured.
