# 1541: an ended stop returns after two restores of etcd (open)

**Found by** an independent, model-run check of the fix of [bug 1461](1461-second-restart-of-etcd-clears-stop.md).

**Symptom.** etcd is restored to an older snapshot, the job is stopped and resumed, and etcd is then restored to the snapshot that has an earlier, ended stop. That stop returns, and the machines exit 0. Nothing is lost.

No fix was tried, and there is no test yet.
