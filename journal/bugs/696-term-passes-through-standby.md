# 696: a slow leader's term passes through a standby (open)

- **Found by** the simulator's check that a slow leader causes one handover, with seeds 7004110 and 7000810. [simulator.md](../simulator.md) has an earlier cause of the same symptom, a standby's higher offer, which is fixed.
- **Symptom.** A leader whose passes take 10 times as long hands over to a standby, although its stage has healthy replicas. The standby then hands over to one of those. No step is lost.
- **Cause.** `HandoverCoordinator._select_successor` ranks a standby above the stage's own replicas, since those often turn out to be slow too. If they are not, the standby is retired and passes the term on.
- **Measured.** In those two seeds the standby led for 1.3 and 0.4 s. In five simulated jobs of 3 stages with 2 to 4 replicas, the first handover came after 0.5 s and the second 0.9 to 4.6 s later. With a contended leader, the standby still led after 10 s in all five.
- **Attempts.** None. Preferring a replica would move the second handover to the case of a wholly slow stage, and neither cost has been measured. The checker is unchanged, so those seeds fail.
- **Test.** `test_slow_leader_with_healthy_replicas_causes_one_handover` in `tests/known_bugs/test_slow_stages.py`, a strict xfail.
