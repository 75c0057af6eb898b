# 1581: three hosts make one step too few just after a takeover (open)

**Found by** the test of three hosts in `simulation/test_standbys.py`, which required over 84% of the rate from 3 to 8 s after a stage had slowed.

**Symptom.** With a baseline of 3 s it makes 105 steps where 106 are needed, since c9a4763a. With one of 10 s it makes 104 where 105 are needed, probably since the fix of bug 1440.
Over 20 s it keeps 84.1%, against 84.7% before.

**Cause.** Not known. Omitting the byte that c9a4763a added to `Route` did not restore the step.

**Test.** `test_three_hosts_reach_their_rate_in_the_first_seconds_after_a_takeover`, an `xfail`.
