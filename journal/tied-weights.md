# Weights tied across stages

**Problem.** GPT-2 uses one matrix in its first and its last stage. It was refused, and `untie_embeddings` trains another model. Stages share no step, and each replays and rolls back alone.

| Option | Why not |
|---|---|
| Two copies, with gradients exchanged between their leaders, as in Megatron | Their steps have different batches, so they drift apart, and a rollback of one needs a further ledger. The export would have to choose one. |
| The last stage owns it, and the first requests rows | A batch's rows would travel with an earlier batch's gradient, and their gradient with a later batch. A payload would then depend on its replica's history, so a replay loses or repeats a term. |
| The first stage owns it, and computes the loss from the returned hidden states | Two round trips for each batch, and the model's output code runs in the first stage. |
| The last stage keeps a copy, which each payload refreshes by one slice; hidden states return for the owner's gradient | Small messages, but the copy is 25 steps old for distilgpt2 with 128 tokens a microbatch, so `backprop` is not exact. It fits only output layers. |
| **The first user owns it, and returns it as a further output** | Chosen. |

The matrix is then an activation. The later use has the weight version of the batch's own forward pass, and its gradient is part of the one true gradient. There is one saved copy. So P1, P2 and P5 need
nothing new, and the steps equal plain PyTorch's for any tie, also with late gradients (`tests/unit/test_pytorch_ties.py`). Whisper's tie lies within its decoder, and so in one stage.

Replacing the parameter only during `forward`, as `functional_call` does, was rejected: activation checkpointing would read the initial values in the backward pass, without an error. The stage gets
shallow copies of the layers that contain it instead.

**The cost** is the matrix in each message, in both directions, at each boundary between its users: 77 MB for distilgpt2.
