# 600: a job of one replica with a persistent buffer had no standbys

- **Found by** the design of [standbys](../standbys.md), and widened to constant buffers by the fix of [832](832-standbys-corrupt-buffers.md).
- **Symptom.** Such a job ran at the rate of its slowest machine.
- **Cause.** A sole replica continues from its own buffers and sends differences, so two processes must not both change them. The plan had to rule that out in advance.
- **Fix** (`protocol/stage/sequence.py`). Nothing is decided in advance. Update sums name the process and the leader of their passes, and number those that changed a buffer. Until the first change, every
  sum counts. From then on the leader routes all batches to itself, and refuses the sums of other processes and terms, whose batches run again. A slow leader still hands over to a standby.
  If one of its own changes is not counted, as when a standby's sum had a batch of the same sum, it resigns, and the stage rolls back.
- **Rejected.** Accepting any sum that starts from the leader's values: a refused replica cannot learn those values within a step, so a step that one process has begun could never be completed by another.
  Sending results instead of differences corrupts nothing, but drops the passes of all processes but one.
- **Wrong guess.** A refused batch does not always return to a sender that follows the new table. A replica of the first stage repeats it itself, so the first version stalled after a handover.
  `Sync.is_sequential` now makes a replica without a share return it. Four of 24 simulated seeds stall without that, and four of 23 break the sequence without the refusals.
- **Test.** `tests/unit/test_pass_sequence.py`, `tests/simulation/test_sequential_stages.py` (58 seeds were run), and `test_standby_continues_the_buffers_of_a_sole_replica_with_each_batch_once` in `tests/cluster/test_standbys.py`.
- **Cost.** A handover of such a stage repeats the passes of its open step. Its standbys cannot share its work, and neither can a worker that moves to it. The rate under lag was not measured.
- **Open.** `backprop` and `delayed` have no standbys (`test_job_with_one_replica_has_standbys`, xfail).
