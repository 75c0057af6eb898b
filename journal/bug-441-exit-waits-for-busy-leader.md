# Bug 441: one machine's exit waited for another stage's long pass

- **Found by** an independent, model-run check of the fix of bug 340, which caused it.
- **Symptom.** SIGTERM to one machine took 49 s while another stage's pass held the interpreter lock.
- **Cause.** The worker kept its disk available until that leader answered, although it had announced no exit.
- **Fix.** On a cluster that is not stopped, that wait again ends after 8 failure timeouts.
- **Test.** `test_one_machine_exits_during_a_long_pass_of_another_stage`.
- **Cost.** This reopens one variant of bug 340: after SIGTERM to every machine, a leader whose step holds the lock for longer may find too few disks.
  Its peers cannot tell it from one that has had no signal. `test_followers_wait_for_a_leader_whose_step_holds_the_interpreter_lock` shows that.
