# 971: After local checkpoints are deleted, no further one is uploaded

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** A clean-up job deleted each uploaded checkpoint from an ext4 volume. No later one reached the bucket, and nothing warned.
- **Cause:** The uploader identified a checkpoint by its path and its manifest's inode. Both are reused.
- **Fix:** It identifies a checkpoint by its manifest's contents. The modification time, which the fix of 801 first used, can repeat too.
- **Test:** `tests/cluster/test_uploads.py`: `test_checkpoint_with_the_name_and_inode_of_a_deleted_one_is_uploaded`.
- **Cost:** Each poll reads the local manifests.
