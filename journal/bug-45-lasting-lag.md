# Bug 45: a stage that stayed slow cost 34 to 70% of loss

**Found by** the model-run `learning` check.

**How it showed.** A CTC model with one slow stage ended at 0.25 against 0.165.

**Cause.** The earlier stage finished the job from its head alone (bug 44). The slow stage shed its head, and so learned at
about a third of its rate.

**Fix.** The lead limit of bug 44. Only jobs that may use old weights (bug 43) shed. The case now ends at 0.173 against 0.165.

**Test.** `test_pytorch_stages_do_not_shed` and the lead tests in `tests/unit/test_trust_and_lead.py`.

**Cost.** A slow PyTorch stage also runs its head and the synthetic backward pass, so it is slower still.
