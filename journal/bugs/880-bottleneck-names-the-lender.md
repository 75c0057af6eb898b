# 880: the bottleneck was the stage that lends a standby

- **Found by** a model-run check of the dashboard in a browser.
- **Symptom.** At 16 x 1 with stage 6 four times slower, the bottleneck was stage 14 in 49 of 50 reads. The top of the page was green while a whole stage was frozen.
- **Cause.** Standbys remove the slow stage's backlog, and utilization is measured for a process, so the lender's worker was the busiest. A frozen stage that standbys replace leaves the run `running`, and only the chain's panel listed missing replicas.
- **Fix.** If no stage has a backlog, or the lender has it, the bottleneck is a stage whose batches run on other stages' workers. The badge and the summary warn of missing replicas.
- **Wrong guess.** The stage with the greatest borrowed share. On a machine with five runnable processes for each core, many stages had standbys, and it changed at most reads. It now stays while it borrows.
- **Test.** `test_bottleneck_is_the_slow_stage_and_not_the_one_that_lends_a_standby`, `test_backlog_counts_against_a_stage_with_a_standby_only_if_it_is_the_lenders`, `test_top_of_the_page_warns_while_standbys_replace_a_stage`.
- **Cost.** None expected, not measured.
