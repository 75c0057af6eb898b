# Bug 76: A step hook saw a rescaled gradient

**Found by** the model-run `recipes` check.

**Symptom.** Under the default rule, a pre-hook of AdamW got a gradient 22 times too large.

**Cause.** AdamW counted as scale-invariant by its type alone, so its gradient was normalized.

**Fix.** An optimizer with step hooks gets the unnormalized gradient.

**Test.** `tests/unit/test_pytorch_step_hooks.py`.

**Cost.** A resumed run with such a hook has moments of the former scale until they have decayed.
