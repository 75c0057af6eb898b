# 974: a `--from` job's unchanged command cannot rebuild an empty etcd

**Found by** a model-run tester of the operator's tools.

**Symptom.** With the start checkpoint deleted, every machine exited with "cannot read the checkpoint file".

**Cause.** The command tolerated that only if the store showed a commit of every stage, and asked before the job record was restored.

**Fix.** It opens the checkpoint after that restore, and continues without it while the store must be rebuilt. A stage that has no version still needs it, and says so.

**Test.** `test_machines_rebuild_an_empty_etcd_without_their_start_checkpoint`. **Cost.** A wrong `--from` is reported only once the store answers.
