# 1441: congestion of a slow port counts as a faulty machine (open)

- **Found by** a model-run test of the fix of bug 990, which caused it.
- **Symptom.** With every port of 3 x 2 limited to 20 Mbit/s and 96 KiB of buffer, 2 and 3 of the 6 healthy machines warned that they lose 14 to 22% of their packets, and counted as
  100 times slower. A relapse doubles the time for which such a verdict outlasts the congestion. With 5% or 20% loss at all machines there was none, in two faults each.
  Before that fix, 20% loss at all machines once caused the verdict of bug 852.
- **Cause.** Only links that carry over 3,000 segments a second may be congested, and only up to 12%. A slower port never reaches that rate.
- **Measured.** Saved steps a second in the second half of 20 s, and the longest gap, on 4 cores of an overloaded machine:

  | Ports | Before the fix of 990 | With it |
  |---|---|---|
  | 20 Mbit/s | 19 and 10; 3.3 and 4.8 s | 17, 9 and 11; 3.0, 3.8 and 2.5 s |
  | 5 Mbit/s | 1; 7.3 s | 2 and 1; 13.5 and 12.8 s |

  On separate machines, only the six that were made to lose packets got the verdict, also at width 768 and with 1% loss on all.
- **No fix was tried.** A lower threshold would miss a busy machine with a bad cable. The two differ in whether the losses go on once the work has moved.
- **Test.** `tests/known_bugs/test_congested_ports.py`.
