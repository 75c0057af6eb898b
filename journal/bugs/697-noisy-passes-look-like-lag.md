# 697: noisy passes look like lag (open)

- **Symptom.** Among three equal stages whose passes take 0.1 to 1.9 s, one counted as lagging in 4 of 10 simulated runs of 100 s, for up to 5 s within the first 11. With clock rates 30% off it also happened later.
- **Attempts.** [simulator.md](../simulator.md) has the earlier ones. Its seed 805207 no longer shows the bug.
- **Test.** `tests/known_bugs/test_needless_delays.py`.
