# 1382: the end of an outage was dated by its start

- **Found by** a model-run test of the fixes of bug 884, on running workers. No release had it.
- **Symptom.** One stage of a cluster was frozen, and then all were for 25 s. The dashboard dated "Stage 1 running" at the same second as "Stage 1 unresponsive", 33 s early and before "Run dead".
- **Cause.** The start of a stage's state was updated only between two reads of a training run.
- **Fix.** It is updated at every read. In the rerun, the event has the time of "Run started".
- **Test.** `test_end_of_an_outage_of_the_whole_run_is_not_dated_by_its_start`.
- **Cost.** None expected, not measured.
