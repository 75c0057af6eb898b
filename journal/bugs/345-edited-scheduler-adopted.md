# 345: a restarted worker adopts an edit of a scheduler, a hook or a metric (fixed for schedulers and most hooks)

- **Found by** the review of the [probes](../behavioural-probe.md).
- **Symptom.** If a file that the factory reads changed a scheduler's later rates, only the stages whose leaders restarted followed them. Edits of the source were already refused.
- **Cause.** The job recorded only the initial floats of the parameter groups.
- **Fix.** It also records a checksum of each new scheduler's `get_lr` at 64 steps, and of the numbers in the attributes of PyTorch's own classes. A checksum on which the two builds at start disagree is not recorded.
- **Rejected.** Replaying the whole schedule delays each change of leader in proportion to the job's length. The numbers that a hook's closure or globals hold include clocks and counters for logs,
  which would refuse healthy workers.
- **Test.** `tests/unit/test_edited_schedulers.py`.
- **Fix for hooks** (`optimizers/hook_checks.py`). The job records checksums of up to 64 numbers and strings that the hooks refer to, and the changes that three steps make to drawn weights. A new leader repeats
  those steps only if a checksum differs, and refuses changes that differ by over 0.1 of their norm. So a clock or a process id refuses nobody. The gradients have three scales, because Adam cancels a common factor.
  With a limit edited from 0.01 to 0.9 and the worker killed, a job trained on before, and now exits 1 with the cause.
- **Cost.** Three more trial steps at start and one more call of `create_optimizer` at a new leader, for a hook that refers to a value; not measured.
- **Open.** Metrics, values in arrays (`test_restarted_worker_keeps_or_refuses_an_edited_hook`, xfail), and values that three steps do not show, such as a late milestone.
