# 821: embedding tables followed a fully trusted head (partly open)

**Found by** the model-run `learning` check (`embeddings_follow_head`).

**Symptom.** A matrix factorization ended 1.3 to 2.4 times above plain PyTorch, with a trust of 1.

**Cause.** The bias was dropped wherever the synthetic gradient was 0, so a row lost its corrections in every step without that row, and converged towards the head's optimum.
The head also had its full weight at delays that true gradients alone tolerate.

**Fix.** A PyTorch stage gets the bias in every element. The head's weight rises from 0 as the lead goes from the tolerated delay, over the root of the cosine, to twice that.

**Test.** `test_embeddings_reach_the_loss_of_backpropagation_beside_a_weak_head` and `test_sparse_gradient_gets_its_bias_in_every_step`.

**What remains.** With a lead that stays long, the table still ends above backpropagation: about 1.3 times for the test's model at 12 steps, which is an expected failure.
On workers under moving lag it ends at 1.11, and with RAdam under random delays at 1.5 to 1.7.

**Failed attempts** are in [the decision](../delay-only-additions.md#the-heads-weight).

A rate that falls with the lead was [rejected](740-lag-raises-final-loss.md) too.
