# 875: freezing a tied embedding was refused

**Found by** the model-run `connectors` check.

**Symptom.** A restore or resume said that the model "does not fit the saved state".

**Cause.** Each user of a frozen tied parameter saves a copy, but a trainable one has one owner. So the edit looked like a new or a removed tensor.

**Fix.** A parameter that the job has trained keeps its owner when it is frozen, since no other stage has its values. When a copied one is unfrozen, the later stages discard their copies. The job record lists the tied names, so that an edit which also ties a parameter is still refused.

**Test.** `test_tied_weight_may_be_frozen_and_unfrozen` in `tests/unit/test_pytorch_ties.py`. Six restores on real processes, from a checkpoint of 0.4.0 and with two changes of the stage count, froze and unfroze GPT-2's embedding.

**Cost.** A parameter that is frozen by an edit is still sent with each microbatch, until the stage count changes. A record of 0.4.0 has no tied names, so an edit of its model that both ties and unfreezes a parameter is accepted.
