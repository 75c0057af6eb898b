# Bug 415: each ended term kept its PyTorch optimizer in memory

- **Found by** an independent, model-run test of the core.
- **Symptom.** The worker of a 17 MB stage grew from 600 to 1,180 MiB in five terms.
- **Cause.** The user's optimizer is in a reference cycle, and workers rarely make a full collection.
- **Fix.** A worker collects before it creates the optimizer of a later term. Over ten elections, each worker stayed below 620 MiB.
- **Test.** `test_a_new_term_frees_the_optimizer_of_the_previous_one`.
- **Cost.** About 0.15 s in such an election. A former leader can keep one optimizer until its next collection.
