# Bug 132: a hung disk blocked the event loop

Found by the model-run check of the core.

**Symptom.** One frozen data disk stopped every stage for about a minute.

**Cause.** The event loop wrote `log.jsonl` itself.

**Fix.** A thread writes each log destination from a bounded queue.

**Test.** `tests/unit/test_worker_log.py`.

**Cost.** Records beyond 10,000 queued ones are dropped, and SIGKILL loses those still queued. An exit waits up to 2 s
for each destination.
