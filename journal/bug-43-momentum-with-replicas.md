# Bug 43: SGD with momentum was unstable with two replicas

**Found by** the model-run `recipes` check.

**How it showed.** A speaker recipe ended at up to 5.8 against plain PyTorch's 0.87, without any fault.

**Cause.** Steps applied gradients of weights that were one step old, which divides the stable rate of momentum 0.9 by 38.
The look-ahead that damps this was off for SGD, is itself unstable for similar optimizers, and is too short for a beta of 0.95.

**Fix.** Only the built-in model from random weights, with a look-ahead and a first beta of at most 0.9, uses old weights.
Only Adam, AdamW and SOAP have a look-ahead by default. For other optimizers and higher momentum, late gradients get a
quarter of their weight or less beside a trusted head. Three runs of the case ended at 0.143 to 0.148, against 0.119 in PyTorch.

**Failed attempts.** Turning off the overlap alone gave 0.835: a step still closed without the slower replica's batch, which
then joined the next step. Turning off the look-ahead at a beta of 0.95 made the built-in model diverge (12 stages, SOAP, one
process, one seed). With the look-ahead it ends at 0.306, against 0.371 before and 0.289 at a beta of 0.9.

**What remains.** Following heads still costs loss with some optimizers. In one process, with one seed, on a CTC and an
attention model, SGD ended 8 and 18% above `backprop`, RMSprop 7%, and RAdam 9 and 10%. SGD at a momentum of 0.99 ended 3 and 61%
above it, at a rate that was too high for `backprop` too.

**Test.** `tests/unit/test_trust_and_lead.py`, and the old-weights test in `tests/simulation/test_feedback_wait.py`.

**Cost.** In all other jobs, replicas are idle during the optimizer's step, and a step waits for its slowest replica, or
until a failed one's batches have run elsewhere.
