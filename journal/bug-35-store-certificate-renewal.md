# Bug 35: a renewed etcd client certificate was never loaded

**Found by.** The model-run check `review`.

**Symptom.** Once the first certificate had expired and etcd restarted, workers neither saved nor exited.

**Cause.** The TLS context was created once.

**Fix.** After a failed request, the client compares the three TLS files with those that it loaded, and creates a new
context if they differ. An incomplete renewal keeps the previous one.

**Tests.** `tests/unit/test_store_certificates.py`.

**Cost and limits.** One request fails before the new files are used.
