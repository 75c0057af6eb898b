# Bug 37: former holders kept their version files

**Found by.** The model-run operator and stress checks.

**Symptom.** Version files exceeded the printed bound after a few elections.

**Cause.** A disk deleted files only when it received another version of the stage.

**Fix.** Every 2 F a worker reads the commit records of the stages that have stopped writing to it. If the commit does
not list it, it deletes the older files except the pins that do.

**Test.** `tests/cluster/test_copies.py`.

**Cost.** One store read every 2 F by each idle holder.
