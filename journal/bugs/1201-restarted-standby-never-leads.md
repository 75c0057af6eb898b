# 1201: a standby that starts after its stage has died never takes over

**Found by** a model-run tester of the core, who read the election's code.

**Symptom.** In a job of 6 x 1, a machine died while the workers with its standbys restarted. They returned, but the job paused at K until that machine did.
With more replicas, a worker of another stage would have moved there after 10 failure timeouts.

**Cause.** A standby claimed only the term of a leader that it had heard, or its own. The fix of bug 952 added a timeout for records that a recovery has left vacant, and no recovery had run.

**Fix.** That timeout covers every standby without a sync: it claims a record that has a commit, whose leader it cannot reach, and which is unchanged for 8 failure timeouts.

**Test.** `test_standby_that_starts_after_the_death_of_its_stage_takes_over`. **Cost.** One more handover for a machine that starts that much later than the others; not measured.
