# Bug 28: a spare turned an outage into a lasting stall

**Found by.** The model-run check `operator`.

**Symptom.** A spare of rack a took the slot of rack c. When rack c returned it became a spare, and nothing was saved
with two domains.

**Cause.** Slots were assigned without regard to failure domains.

**Fix.** If every slot is served from fewer than `durable_copies` domains, a spare of another domain takes a slot from a
domain that has several, after the usual timeout.

**Tests.** `test_slots.py::test_spare_replaces_a_live_worker_only_if_the_job_needs_its_failure_domain`.

**Cost and limits.** A healthy worker is evicted. It notices within 40 failure timeouts, and is a surplus replica until
then.
