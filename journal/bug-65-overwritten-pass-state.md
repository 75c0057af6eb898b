# Bug 65: A backward pass used a later microbatch's state

**Found by** the model-run `recipes` check.

**Symptom.** A refilled dropout mask, and an attribute that a checkpointed block reads, gave wrong gradients.

**Cause.** A stage keeps several graphs of one module, and saved-tensor hooks turn off autograd's version check.

**Fix.** A stash compares its tensors' versions, and repeats the forward pass if one has changed. A stage keeps no graph
if it uses checkpointing, or if the dry run's gradient changes when another batch runs between its passes.

**Test.** `tests/unit/test_pytorch_backward.py`.

**Cost.** One more forward pass for each batch of such a stage, and two more passes of each stage at start.
