# 1040: a new monitor deleted a best upload that 0.4.0 had left without a link

- **Found by** a model-run test of the fixes.
- **Symptom.** Bug 808 had moved `best` to a worse upload. After the upgrade, retention deleted the true best. The fix of bug 879 caused it.
- **Cause.** Only uploads newer than `best` were evaluated before retention.
- **Fix.** No earlier upload is deleted before its score is known.
- **Test.** `test_best_upload_without_a_link_is_found_before_retention` in `tests/cluster/test_uploads.py`.
- **Cost.** A new monitor downloads and evaluates each periodic upload whose score it lacks, once.
