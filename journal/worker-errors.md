# What an error of a worker ends

**Problem.** Release 0.4.0 failed the job for every exception outside a list of four types, on the theory that a restart would
repeat it. One machine's S3 outage or thread limit therefore stopped all machines ([853](bugs/853-local-error-fails-job.md)).

**Decision.** `classify_error` in `worker/failures.py` decides alone, from the exception's chain of causes. The wrappers around
the user's code still add context, but their types no longer matter.

| Kind | Examples | Result |
|---|---|---|
| Deterministic | A non-finite value, divergence, a `ConfigError` that is one of Kinetic's own checks | The job fails. |
| Refusal | A fenced worker; another model on one machine of a cluster | The machine exits. |
| Resource | Memory, threads, descriptors, disk space, a GPU fault | The worker crashes. Many machines may share such a limit, so a repeat proves nothing. |
| Outage | A connection error, a timeout, HTTP 429 or 5xx, `ESTALE`, in a read or a factory | The worker restarts, and repeats its build every 2 F while it serves its disk. No crash is counted. |
| Unknown | Everything else | The worker crashes. The job fails on a repeat. |

An error repeats if the store's `errors` record has one of the same type and source line, from the last 400 F of this resume, from
another failure domain. A repeat in the same domain counts only if no other has a replica or standby of the stage, or a spare.

**Rejected.**

- *A longer list of transient types.* The next unlisted type would again stop every machine.
- *Any second error fails the job.* One broken machine repeats its error after each restart.
- *Comparing messages.* They name examples, so one bug has many.
- *Treating an outage as unknown.* It hits all first-stage machines at once, which would confirm it.
- *Waiting inside the failed read.* The replica would keep its batches, and the watchdog would count it as hung.
- *Retrying a deterministic error too.* The comparisons of the data are sampled, so a restart could hide an edit.

**Limits.** A data server's address that is wrong for good pauses the job, with that reason, instead of failing it. If the only other
machines of a stage are dead but still registered, a real bug ends the last machine after five crashes, and the job is stalled, not failed.
