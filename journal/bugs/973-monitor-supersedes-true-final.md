# 973: a monitor on a restored etcd renames the true `final`

**Found by** a model-run tester of the operator's tools.

**Symptom.** The job's result became `superseded-000001`, and the uploaded `latest` moved to a periodic checkpoint.

**Cause.** The monitor compared `final` with the commit records of a store that had to be rebuilt.

**Fix.** It renames `final` only if the store needed no recovery both before and after the comparison. Otherwise it waits, and logs why.

**Test.** `test_final_checkpoint_is_not_superseded_while_the_store_is_rebuilt`. **Cost.** Such a monitor serves no dashboard until the workers have rebuilt the store.
