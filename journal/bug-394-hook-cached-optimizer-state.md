# Bug 394: a rate hook's reference to a parameter's state became a copy

- **Found by** an independent, model-run check of the fix of bug 378.
- **Symptom.** After a resume, the rate stayed at 0.0011 instead of decaying. It was never released.
- **Cause and fix.** The cached dictionary was saved by value. The dictionaries and tensors of `optimizer.state` are now saved as references.
- **Test.** `test_a_hooks_reference_to_the_optimizers_state_follows_it_after_a_resume`.
- **Cost.** With a rate hook, each save lists the state's tensors. Those that an optimizer replaces stay in memory until the next save.
