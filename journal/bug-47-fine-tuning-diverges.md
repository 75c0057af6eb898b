# Bug 47: fine-tuning diverged without a fault

**Found by** the model-run `learning` check.

**How it showed.** At a rate that suits `backprop`, the training loss of a pretrained regression model rose several times.

**Cause.** A head with a cosine of about 0.3 switched between no trust and full trust. Without it, the stage learned from
gradients that were one or two steps late, smoothed over further steps and taken at look-ahead weights.

**Fix.** The threshold of bug 42 and the wait of bug 41. A stage without trust takes all its gradients at once and has no
look-ahead, and neither has the last stage, so the steps are those of backpropagation. The case's loss no longer rises.

**Test.** `test_steps_without_trust_equal_those_of_backpropagation` in `tests/unit/test_trust_and_lead.py`.

**Cost.** That of bug 41.
