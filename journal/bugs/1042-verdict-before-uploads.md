# 1042: a monitor on a new machine gave its verdict before it had evaluated the uploads

**Found by** a model-run tester of the fixes of uploads.

**Symptom.** For a job that had already ended, it said "There is no healthy checkpoint" and advised a new run. Then it downloaded and evaluated one.

**Cause.** Uploads were imported by a background thread and after the verdict, and the verdict waited for neither.

**Fix.** The evaluation of the remaining checkpoints, which precedes a verdict, also imports each upload that has no score.
If the storage fails, the monitor warns and gives the verdict from its own checkpoints.

**Test.** `test_replaced_monitor_names_an_upload_as_the_last_healthy_checkpoint`. **Cost.** The verdict follows those downloads, and an upload in progress.
