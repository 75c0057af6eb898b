# Bug 134: the election timeout kept doubling

Found by the model-run check of the core.

**Symptom.** Repeated partitions of a leader took 7.7, 7.5, 13.8, 14.0 and 25.6 s to repair.

**Cause.** Nothing lowered the isolation timeout after progress.

**Fix.** Saved steps lower it to twice their duration, and at least four failure timeouts. A plain reset would forget
that steps are long.

**Test.** `tests/simulation/test_leader_partitions.py`.

**Cost.** None known.
