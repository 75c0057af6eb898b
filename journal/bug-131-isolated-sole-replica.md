# Bug 131: an isolated sole replica was never replaced

Found by the model-run check of the core.

**Symptom.** A stage's only replica reached etcd but no worker, and the job stalled beside a spare.

**Cause.** Spares took a changing commit record for a working stage, and the election counted that replica as a
majority.

**Fix.** A spare counts it as absent if it cannot save, answers no probe while another leader does, and does not hold
the only copy. The election leaves out a replica whose slot the candidate has taken.

**Test.** `tests/unit/test_isolated_slots.py` and `tests/simulation/test_leader_partitions.py`. In the case the spare
led after 20 to 30 s.

**Cost.** While a stage with one replica cannot save, spares probe every leader. The slot's and the election's timeouts
add up.
