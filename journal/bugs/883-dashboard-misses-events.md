# 883: the dashboard missed events

- **Found by** a model-run check of the dashboard in a browser.
- **Symptom.** A killed launcher's event was gone after a resume and a restart of the dashboard. An outage during which the dashboard was suspended was never listed.
- **Cause.** A killed launcher cannot log its end, so only a running dashboard knew of it. A running dashboard ignored every logged transition that it could have detected itself.
- **Fix.** A resuming `train` logs "Run dead", dated by the last entry, if the log has a start without an end. After a gap of 4 s between its samples, the dashboard takes the transitions from the log.
- **Rejected.** Matching detected and logged events by their text: two observers group stages differently and quote different figures.
- **Test.** `test_killed_launcher_stays_listed_after_a_resume_and_a_stop_is_no_death`, `test_events_during_a_gap_in_the_sampling_come_from_the_log_once`.
- **Cost.** A resume reads the log once more; not measured. An event in the fourth or fifth read after a gap can be listed twice.
