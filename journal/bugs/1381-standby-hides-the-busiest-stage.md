# 1381: any stage with a standby hid the true bottleneck

- **Found by** a model-run test of the fixes of bug 880, on running workers. No release had it.
- **Symptom.** At 6 x 1 with passes of stage 4 six times as long as the others', `status` named stage 0, which was 14% busy and waited for stage 4 at 62%. A busy host had given stage 0 one standby, on stage 5.
- **Cause.** A stage with a standby replaced the busiest stage, even one that lends it none and is far busier.
- **Fix.** It does so only if it lacks a replica, or that stage is at most twice as busy as its busiest replica or standby. The margin keeps a former lender from being named.
- **Rerun.** While stage 1 was slowed 3 times, and so still faster than stage 4, it was called the slow bottleneck in 14 of 20 reads before and in none after. In the 75 reads without a fault, a stage other than 4 was called so 15 times before and 5 times after. One run each, on an overloaded host.
- **Test.** `test_stage_with_a_standby_does_not_hide_a_far_busier_stage`.
- **Cost.** None expected, not measured.
