# Bug 46: a mild lag made the loss spike

**Found by** the model-run `learning` check.

**How it showed.** With gradients 30 to 80 steps late, a fine-tuning job's checkpoints had 24 to 143 times its initial loss.

**Cause.** A stage without trust followed late gradients alone, and moved several full steps before it saw their effect.

**Fix.** Such a stage waits for each step's own gradients (bug 41), so none is late. In the case, the worst of 20 checkpoints
now has 1.0 times the initial loss, and the job ends at a third of it.

**Test.** `test_stage_without_trust_applies_no_batch_before_its_true_gradient` in `tests/simulation/test_feedback_wait.py`.

**Cost.** That of bug 41.
