# 811: `train` and `recover` cannot open a live copy of a run directory

**Found by** the model-run `operator` check (`live_backup_cannot_be_recovered`).

**Symptom.** Both exited with "contains no readable revision of key", and no remedy.

**Cause.** A swap between `rsync`'s listing and its copy leaves a key's directory without a revision, which the store's rules exclude.

**Fix.** Both commands first delete such keys, and the recovery rebuilds them. That needs no lock, since `rmdir` refuses a key that has a revision.
Other clients still refuse the store, now with the remedy: reading the key as absent would show a stage that has saved nothing.

**Test.** `test_store_whose_copy_has_missed_a_revision_is_rebuilt`. **Cost.** One more listing of the keys at each local start.
