# 1023: upgraded workers joined a running job of 0.4.0, which then failed

**Found by** a model-run tester of this release's changes to the protocol.

**Symptom.** In a rolling update, an old worker could not load the state of a new one, and every machine exited.

**Cause.** The messages had changed, but not `WIRE_VERSION`. And nothing kept two releases from competing for terms through the store.

**Fix.** The wire version was raised. A machine refuses an unfinished job whose record has an earlier format version, and names the upgrade step. `kinetic resume` writes the current version.

**Test.** `test_machine_joins_the_job_of_an_earlier_release_only_after_a_resume`.

**Cost.** An upgrade always needs `kinetic stop` and `kinetic resume`, also after a crash.
