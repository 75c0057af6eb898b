# Bug 39: replicas discarded their backlog when a partition ended

**Found by.** The model-run stress check.

**Symptom.** Thousands of batches were run again at the moment of recovery.

**Cause.** Once one replica had reconnected, the others counted the whole partition as their own silence.

**Fix.** A replica gets 2 F to reconnect after an outage of its whole stage.

**Test.** `tests/simulation/test_buffer_recovery.py`.

**Cost.** One that stays cut off gives its batches back 2 F later.
