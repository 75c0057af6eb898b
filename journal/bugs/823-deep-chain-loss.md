# 823: deep chains end above backpropagation's loss (partly fixed)

**Found by** the run on 480 machines, which lost to one process, and a replay of its rule in one process.

**Symptom.** With SOAP and old weights, 48 stages at a delay of 100 steps ended at up to 2.9 times backpropagation's loss at equal frames.

**Cause.** Early stages followed weak heads at the full rate, the filter limited the progress along the true gradient, and old weights lower the highest stable rate.

**Fix.** With SOAP and at least 16 stages, the rate rises along the chain, heads have two blocks, and the bias has a slow average of the true gradients. A saved head of one block gets a second one without an output.
[The decision](../deep-chains.md) has the results, the cost and every attempt. The cost of old weights remains, and so does a large gap on the pendulum task. Chains with AdamW are unchanged.

**Test.** `tests/known_bugs/test_deep_chain_loss.py` fails at the earlier ratio of 1.46, and is an expected failure at today's 1.26. `tests/unit/test_learning_soap.py` covers the migration and the slow average.
