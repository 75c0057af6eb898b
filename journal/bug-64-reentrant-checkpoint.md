# Bug 64: A block under reentrant checkpointing never trained

**Found by** the model-run `known` check.

**Symptom.** Behind a frozen front end, the block kept its initial weights, with exit 0.

**Cause.** Its parameters are not in the outer graph, so `autograd.grad` skipped the node that would have raised.

**Fix.** The dry run requests the gradient of every leaf, so each node runs, and refuses a parameter that a nested
backward pass reaches. The docs already required `use_reentrant=False`.

**Test.** `tests/unit/test_pytorch_backward.py`.

**Cost.** Such a job is refused at start.
