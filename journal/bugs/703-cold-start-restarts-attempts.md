# 703: a cold start restarts attempts (open)

- **Symptom.** A start of 480 workers restarted 60,000 attempts, with 35 changes of leader.
- **Reproduced in part.** In the simulator, 6 x 4 with starts spread over 10 s restarted none with instant builds of standbys, and 31 to 56 with builds of 3 s, during which a replica runs no pass.
  No leader changed there, so that explains only a part. No fix was tried.
- **Test.** `tests/known_bugs/test_needless_delays.py`.
