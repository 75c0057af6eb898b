# Bug 25: true gradients filled memory after an outage

**Found by.** The model-run stress check.

**Symptom.** Memory grew by 750 MiB or more with a spill threshold of 32 MiB.

**Cause.** Gradients had space reserved in the buffer, but were never spilled.

**Fix.** While the buffer spills, a job on the pass thread spills the gradients that wait behind another.

**Test.** `tests/simulation/test_buffer_recovery.py`.

**Cost.** One more write for each such batch. Gradients that arrive during one pass stay in memory until it ends.
