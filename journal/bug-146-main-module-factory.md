# Bug 146: a factory in `__main__` failed only in the workers

- **Found by** a model-run test of the clients.
- **Symptom.** The job failed with `AttributeError` after its checks had passed.
- **Cause.** A worker has another `__main__`.
- **Fix.** Such a factory is refused before any worker starts.
- **Test.** `tests/cluster/test_client_faults.py`.
- **Cost.** None.
