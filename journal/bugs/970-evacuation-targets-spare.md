# 970: a leaving machine copied to a spare, and timed out

**Found by** a model-run check of departures in this round.

**Symptom.** A finished job had spares, and one machine got SIGTERM. It waited for 40 F and exited 1, although a spare had taken its slot within 2 s.

**Cause.** A spare that serves a stage as a standby is among its members, so the evacuation chose it as the target and counted it as a holder. It is not
in the roster, so every swap that listed it failed its guard. In a running job, the next commit hid that.

**Fix.** A spare takes no copy, and counts as a holder only if the version already lists it.

**Test.** `test_copies_bypass_a_spare_that_serves_a_stage_as_a_standby` in `tests/simulation/test_departures.py`.

**Cost.** None known.
