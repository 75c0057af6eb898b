# Bug 448: cycles that outlive a pass hold seconds of activations (open)

- **Found by** an independent, model-run check of the fix of bug 416.
- **Symptom.** A worker peaked at 699 to 888 MiB instead of 336. Before that fix it took 1,877.
- **Cause.** Only full collections free such cycles, and they are spaced to take a thirtieth of the time.
- **Not attempted.** More frequent collections would stall the stage, as in bug 454.
- **Test.** `test_cycles_that_outlive_a_pass_are_freed_as_soon_as_memory_grows`, an expected failure.
