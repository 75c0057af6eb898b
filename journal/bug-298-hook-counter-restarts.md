# Bug 298: A hook's schedule started again after a failover

**Found by** a model-run review of the fix of bug 191, in one process.

**Symptom.** A hook that sets `lr / step` from a counter in its closure gave 0.01 instead of 0.00167 after a resume.

**Cause.** Only the optimizer's own state was saved.

**Fix.** For a hook or a step wrapper that assigns the rate, the variables that it has changed are saved too, including tensors and new
entries ([bug 323](bug-323-hook-flag-without-its-list.md)). Refusing it at start would have refused an ordinary recipe.

**Test.** `test_the_counter_of_a_hook_that_sets_the_rate_survives_two_resumes` and
`test_a_hook_that_sets_the_rate_from_the_previous_gradient_survives_a_resume`.

**Cost.** Those variables are saved under `optimizer/hooks/`.

**Open**, with an `xfail` test in `tests/unit/test_pytorch_hook_state.py`: a hook that needs a replay but uses tensors of the training starts
anew, with a warning. Restoring its numbers caused bugs 306 and 325, and converting them bug 324. A hook that assigns no rate starts anew
too. Saving its variables passed its `xfail` test, and was undone: a logger's restored flag then skipped the setup that a new process
needs (`test_a_logging_hook_repeats_its_setup_after_a_resume`).

Two more variants have `xfail` tests, both for a worker that leads again. A module-level iterator cannot be rewound, and replaying it
anyway advanced it twice. A module-level tensor of over 10,000 elements is not copied for a rewind, since it may be as large as the weights.
