# Bug 27: a jump of etcd's latency stopped all saving

**Found by.** The model-run core check.

**Symptom.** At 1.2 s a request, nothing was saved and `stop` failed.

**Cause.** The timeout grew only after a success.

**Fix.** Each timeout doubles the next, up to 8 s. A new client repeats its first read with 8 s.

**Test.** `tests/unit/test_store_limits.py`.

**Cost.** A command takes up to 8 s longer for each member to report a frozen etcd, and a worker may notice the end of a
partition that much later.
