# 839: checkpointed dropout raced with an optimizer that draws random numbers

- **Found by** the model-run `core` check (`checkpointed_dropout_races_with_step`).
- **Symptom.** Without a fault, 5% of the gradients used other dropout masks than their forward passes.
- **Cause.** `torch.utils.checkpoint` restores the global generator during the backward pass, which held no lock, while the step seeded it
  on another thread.
- **Fix.** Every backward pass, of a head too, runs inside `seed_generators`, which holds the lock.
- **Test.** `test_no_step_can_seed_the_generators_during_a_backward_pass` in `tests/unit/test_pytorch_seeding.py`.
- **Cost.** See [840](840-unseeded-random-numbers.md).
