# 810: no client can read a run whose store `recover` has rebuilt

**Found by** the model-run `operator` check (`recover_leaves_run_unreadable`).

**Symptom.** `checkpoint --final` waited without end, and `audit` found no step records.

**Cause.** Clients find a data directory through its `workers/` record, which only a running worker wrote.

**Fix.** A local recovery writes the record of each directory that has none, or whose record names another directory.

**Test.** `test_clients_find_the_directories_of_a_rebuilt_store`. **Cost.** One listing of those records at each local start.
