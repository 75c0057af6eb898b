# Bug 4: departed disks counted as live

**Found by.** The model-run core and operator checks.

**Symptom.** Copies on replaced racks, or on a stage's only machine, were never made again.

**Cause.** A disk counted if any cached commit record listed it, however old that was.

**Fix.** Only a disk's own answer counts (see bug 3). After 10 F without a heartbeat, the nearest earlier leader repairs
a leaderless stage by a swap that changes only locations.

**Test.** `tests/simulation/test_copies.py`.

**Cost.** Such a swap looks like one heartbeat of the leaderless stage.
