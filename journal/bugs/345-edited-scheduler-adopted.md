# 345: a restarted worker adopts an edit of a scheduler, a hook or a metric (fixed for schedulers)

- **Found by** the review of the [probes](../behavioural-probe.md).
- **Symptom.** If a file that the factory reads changed a scheduler's later rates, only the stages whose leaders restarted followed them. Edits of the source were already refused.
- **Cause.** The job recorded only the initial floats of the parameter groups.
- **Fix.** It also records a checksum of each new scheduler's `get_lr` at 64 steps, and of the numbers in the attributes of PyTorch's own classes. A checksum on which the two builds at start disagree is not recorded.
- **Rejected.** Replaying the whole schedule delays each change of leader in proportion to the job's length. The numbers that a hook's closure or globals hold include clocks and counters for logs,
  which would refuse healthy workers.
- **Test.** `tests/unit/test_edited_schedulers.py`.
- **Open.** Hooks and metrics, and so a schedule under `owns_learning_rate` (`test_restarted_worker_keeps_or_refuses_an_edited_hook`, xfail).
