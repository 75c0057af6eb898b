# 856: a step's processor time grows with the number of trained batches

**Found by** the model-run `review` check (`long_job_loses_throughput`).

**Symptom.** After 346 million batches, 8 x 1 made 49 steps a second instead of 189.

**Cause.** A ledger was stored as a prefix's length and a bitmap, but expanded in memory to one Roaring container for every 65,536 batches. Decoding then took 370 us and
encoding 810 us, several times in each step of each process.

**Fix.** `Ledger` keeps the stored form in memory, and leaders and replicas use it. The stored and the wire format are unchanged. Recoveries, the audit, `status` and the start of a term still expand a ledger.

| Processor time of all 8 workers for a step, ms; three alternating runs on a busy machine | 65,536 batches | 345,600,000 |
|---|---|---|
| Before | 49, 49, 52 | 137, 203, 125 |
| After | 58, 63, 49 | 57, 41, 50 |

**Tests.** `test_steps_expand_no_prefix` fails without the fix. `test_ledger_matches_a_bitmap` compares each operation, and `test_promises_hold_with_prefixes` runs 30 fault seeds with a prefix from 5 batches on.
They replace the expected failure, which required `decode_ids` itself to return a small bitmap.

**Cost.** About 30 more Python calls for a stage's step, on some 1,100. In four simultaneous pairs of short 8 x 1 jobs, the time for a batch was 4%, 3% and 0.4% lower, and 18% higher.
Three earlier pairs, beside another job, had 6 to 8% more. These runs cannot resolve the expected 0.5%.

**The same growth elsewhere**, at ten times the main job:

| Part | Result |
|---|---|
| Data schedules, the built-in learning rate | By reading: functions of the index |
| A user's scheduler | Constant in a step, but a new leader replays it: [1110](1110-scheduler-replay-grows.md) |
| Step records | By reading: a disk keeps `record_bytes`, and each round of repair reads only a segment's new end. The bitmaps of block ids have one container for each term. |
| The roster | It grows with the disks, not with time. Decoding it and building its guard takes 0.13 ms at 960 disks and 1.3 ms at 9,600, where it has 300 kB. |
