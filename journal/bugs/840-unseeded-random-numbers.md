# 840: three kinds of random numbers were neither seeded nor saved

- **Found by** the model-run `core` check (`optimizer_generator_restarts`, `periodic_random_step_unseeded`, `backward_pass_unseeded`).
- **Symptom.** One killed worker changed a `backprop` result if the optimizer had its own generator or drew in only some steps, or if a
  backward pass drew.
- **Cause.** A leader seeded steps only if its first step had drawn from a global generator. Backward passes were not seeded. The start's
  trial seeded more than training did, and so accepted all three.
- **Fix.** Every step with user code and every backward pass is seeded, with the generators that the optimizer or stage keeps. The detection
  is deleted, and the trial calls the same code as training.
- **Test.** `test_new_leader_and_replica_continue_with_the_same_random_numbers` in `tests/unit/test_pytorch_seeding.py`.
- **Cost.** A step with user code no longer runs beside its own process's pass, which widens bug 398 from optimizers that draw to all with a
  hook or a class outside `torch.optim`. Each backward pass seeds the generators.
