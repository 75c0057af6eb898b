# 583: a replaced store repeats unsaved batches more than once (open)

- **Cause.** The workers restart one after another, so a batch can go to a replica that has yet to restart.
- **Measured.** In the simulator, none of 12 seeds of 2 x 4 exceeded one repeat and a window, and 1 of 12 seeds of 2 x 8 did, by 6 passes. No fix was tried.
- **Test.** `tests/known_bugs/test_recovery_limits.py`, strict. If the followers of 2 x 8 reach the new store 0.3 s apart and before their leader, 6 of 6 seeds exceed that bound, by 43 to 76 passes.
