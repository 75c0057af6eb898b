# 590: lost time is too low under constant lag (open)

- **Found by** the project's own [comparison with injected lag](../lag-verdict.md#lost-time-without-a-lag-free-period).
- **Symptom.** A simulated 4 x 1 job whose lag always moves reports 2.2 s for a true 2.6, and real runs up to 83% too little. The text says "roughly".
- **Cause.** With standbys the job never runs at its lag-free rate, and the inferred one includes the waits that lag causes: 23.9 batches a second for a true 24.7.
- **Attempts.** The inference above is the only one that was built. Leaving out the waits would report a loss for every job that is bound by latency. An error of 5% in this loss needs the rate within about 1%.
- **Test.** The `xfail` test `test_job_whose_lag_always_moves_reports_its_loss_within_five_percent`.
