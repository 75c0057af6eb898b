# 1204: a sender crashes when a table removes its last ready receiver

**Found by** a model-run tester of the core, once in a PyTorch job of 16 x 1 under takeovers and other faults.

**Symptom.** A worker raised `ValueError: max() arg is an empty sequence` and restarted. No step was lost, but the same line in a second failure domain would have failed the job.

**Cause.** A standby announced a table that no longer listed it, and that named a stalled replica. The sender rerouted that replica's batches before it had updated `is_connected`, and looked for a substitute among no ready receivers.

**Fix.** Without a substitute, the batches stay queued until the next table or tick.

**Test.** `unit/test_outbox.py` replays such a sequence of tables. The real run depends on timing, and did not show it again. **Cost.** None expected, not measured.
