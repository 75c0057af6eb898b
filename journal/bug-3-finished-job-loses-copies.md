# Bug 3: replacing a finished job's machines lost its model

**Found by.** The model-run core and operator checks.

**Symptom.** Copies fell from 3 to 0 while `status` said `complete`.

**Cause.** A leader read distant commit records only during a stalled commit, and repaired nothing unless it knew
`durable_copies` failure domains.

**Fix.** `Repairer` asks each listed disk every F. While a copy is missing, the leader scans the other stages' records
for disks, and every available domain gets a copy even if there are too few. `status` has `copy_warning` and
`copy_count`.

**Test.** `tests/simulation/test_copies.py` replaces every disk at five shapes, with a checker for the copy count;
`tests/cluster/test_copies.py` uses real workers. A 4 x 3 cluster job on spoken digits exported the same
`model.safetensors` after all three machines were replaced.

**Cost.** One request to each holder every F. `status` of a finished cluster job waits for a heartbeat.

**Notes.** A repair keeps the commit id and changes its locations, which the simulator's checker now accepts. A new
commit would need all `durable_copies` domains.
