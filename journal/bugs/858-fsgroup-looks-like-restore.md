# 858: the Kubernetes example makes intact volumes count as restored

**Found by** the model-run `review` check (`kubernetes_fsgroup_blocks_recovery`), which imitates the kubelet.

**Cause.** With `fsGroup`, the kubelet changes the owner and mode of every file at each mount. That sets the change times by which a directory recognizes a restore.

**Fix.** The example sets `fsGroupChangePolicy: OnRootMismatch`, so the kubelet does that only to a new volume. The case then leaves out its imitation. No real kubelet was run.

**Rejected.** Comparing inode numbers instead: a restore in place keeps them, and leaves the same times as a `chown`. So a recursive `chown` still counts as a restore.

**Test.** `tests/unit/test_kubernetes_example.py`. **Cost.** None.
