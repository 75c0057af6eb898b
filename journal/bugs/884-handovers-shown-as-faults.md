# 884: handovers looked like faults

- **Found by** a model-run check of the dashboard in a browser.
- **Symptom.** A routine handover was drawn and logged as a pause. The banner of outdated figures scrolled away, and the end of a pause was dated 30 s late.
- **Cause.** Only the run's state knew which pauses are handovers. An event had the time of the read that confirmed it, and the end of a pause needs 30 reads.
- **Fix.** `StageStatus.is_handing_over` is set until the handover stalls the run. Every output shows it as `handover`, and it makes no event. The banner is sticky. An event has the time of the first read of its state.
- **Test.** `test_handover_is_no_event_and_no_pause`, `test_end_of_a_pause_is_dated_by_its_first_read`, `test_handover_is_not_drawn_as_a_fault_and_the_banner_stays_in_view`.
- **Cost.** The end of a pause is still announced after 30 reads, so the log and the console can have it after later events.
