# Bug 387: a failed replay exhausted a rate hook's `itertools.chain`

- **Found by** an independent, model-run check of the fix of bug 377.
- **Symptom.** A job whose rates came from a chain of two `torch.linspace` tensors could not resume. It was never released.
- **Cause.** The replay's guard raised for any tensor of several elements, and an exception ends a chain, as it does a generator.
- **Fix.** The guard raises only for the weights, their views and the optimizer's state. After a failed replay of a hook with an
  iterator, the optimizers are created again, so that the iterator is new.
- **Test.** `test_a_hooks_schedule_continues_at_the_trained_fraction` and `test_a_generator_that_a_replay_closes_starts_anew_with_a_warning`.
- **Cost.** A second call of `create_optimizer` after such a failure.
