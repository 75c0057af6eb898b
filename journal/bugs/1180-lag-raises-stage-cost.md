# 1180: repeated lag made the balancer move a fifth of the workers

**Found** in a benchmark of 6 x 20 machines, in which one stage was 4x slower in half of the 2 s spells. After 98 s, 22 workers restarted in that stage, and 26 s later 21 left it again.
The goodput fell from about 3,000 microbatches a second to 900 to 1,900 meanwhile.

**Cause.** `CostMeter` left slow replicas out, but measured a stage from any remaining one. In the record, most samples of the lagging stage had one or two replicas whose verdict was late.
They had no batches, so their overhead for a second of passes was several times the usual one, and so was the stage's cost. The capacities were normal. The reports' overheads were not recorded, so that step is inferred from the code.

**Fix.** A stage with mostly slow replicas gives no sample, which also ends any deviation that has begun.

**Test:** `tests/unit/test_stage_costs.py`. The benchmark's schedule was not repeated with the fix.
