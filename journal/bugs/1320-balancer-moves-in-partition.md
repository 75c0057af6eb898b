# 1320: the balancer moved workers during a partition

- **Found by** a run of 4 x 20 on 80 machines, of which a quarter was cut off for 35 s.
- **Symptom.** 8 and then about 30 workers moved, the latter to a stage whose leader was on the smaller side. For 20 s after the partition, the job ran at 700 to 3,400 of 6,500 microbatches a second.
- **Cause.** A leader lists only the replicas that it reaches, and the balancer took that list for the stage's size.
- **Fix.** It divides the pool only while every stage steps. A stage without a step for 2 F and two steps of the chain restarts its delays. Vacant slots and unserved stages are filled as before.
  That also stops moves after the job's last frame.
- **Test.** `test_no_worker_moves_while_a_partition_stalls_the_chain` in `tests/simulation/test_partial_partitions.py`.
- **Measured.** With the holders of one stage of 2 x 5 real workers cut off for 30 s, 3 workers moved before the fix and none with it, in one run each.
- **Cost.** Joining machines get no new slots while a stage waits, as when a backlog drains. Not measured.
