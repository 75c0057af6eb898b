# Bug 442: the first stage's machine drained although no other was exiting

- **Found by** an independent, model-run check of the fix of bug 56, which caused it.
- **Symptom.** Under `backprop`, SIGTERM to that machine alone waited for another stage's 50 s pass.
- **Fix.** On a cluster that is not stopped, its drain ends after 2 failure timeouts unless another stage's leader has announced one.
- **Test.** `test_one_machine_exits_during_a_long_pass_of_another_stage`.
- **Cost.** If the other machines get SIGTERM later than that, and the step has not ended, the resume can be inexact.
