# Bug 117: one machine counted as several failure domains

Found by the model-run check of the core.

**Symptom.** Three workers of one machine with different `--advertise` values held all three copies of a stage, which
was lost with that machine.

**Cause.** The default domain was the host name and the advertised address.

**Fix.** It is the host name and the first interface's address. The host name alone would merge cloned machines, and the
boot id would count a rebooted machine twice.

**Test.** `tests/cluster/test_worker_identity.py`. The case now recovers the stage.

**Cost.** A job that relied on `--advertise` for distinct domains saves nothing until it gets `--failure-domain`.
