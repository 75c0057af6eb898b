# Bug 41: a stage without trust skipped its data

**Found by** the model-run `stress` and `learning` checks.

**How it showed.** The last stage of a fine-tuning job was paused for 10 s. Three of four stages ended with their initial
weights, at a held-out loss of 2.95 against 2.00. `train` and `audit` exited 0.

**Cause.** Without trust and without arriving gradients, the rule's rate is 0, but the leader still counted the batches as
applied. The only limit on such a stage was lifted whenever a later stage lagged.

**Fix.** At a trust of 0, the leader closes a step only once the true gradients of its own batches are in the ledger.
`status` names that limit `"feedback"`. A trust below 0.25 counts as 0. The `stress` case now ends at 2.03 after a pause of
40 s, and the `learning` case at 0.1249 with and without its pause.

**Considered.** Keeping a few steps in flight would preserve pipelining, but those steps are still empty in a pause, and
gradients that are one or two steps late cause bug 47.

**Test.** `tests/simulation/test_feedback_wait.py`, and the status test in `tests/unit/test_trust_and_lead.py`.

**Cost.** While a stage has no trust, it runs at the speed of `backprop`, and a lagging later stage holds it back at once.
That covers the head's warm-up in every PyTorch job, and most fine-tuning. Commit records have a new pause reason.
