# Bug 42: a rejected head gained trust when gradients stopped

**Found by** the model-run `learning` check.

**How it showed.** After one pause, a fine-tuned regression model ended at 10 to 14 times its initial loss, with exit 0.

**Cause.** A head was useful if its cosine reached the weight c of a late gradient, which falls with the age of the newest
feedback. A pretrained stage's head also counted as useful in its first 200 steps, and its phase-in advanced without feedback.

**Fix.** The thresholds are constants: a trust of 0.25 for random weights, and for pretrained ones a cosine of 0.7 with true
gradients, after the phase-in. The case now goes from 0.00056 to 0.00018. The value 0.7 was chosen, not tuned.

**Test.** `test_rejected_head_gains_no_trust_while_feedback_is_absent` in `tests/unit/test_trust_and_lead.py`. A test in
`test_learning_rule.py` required the faulty behaviour, and now requires the opposite.

**Cost.** A pretrained stage rarely trusts its head, so it rarely trains through an outage of a later stage.
