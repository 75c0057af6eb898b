# Bug 413: a rate hook's view of a weight became a copy

- **Found by** an independent, model-run reading of the fix of bug 378, and reproduced in one process.
- **Symptom.** After a resume, a `parameter.data` that the hook had cached on first use no longer followed the weight. It was never released.
- **Cause and fix.** It was saved by value. A view of a weight is now saved as the parameter's name, a shape, strides and an offset.
- **Test.** `test_a_hooks_view_of_a_weight_follows_it_after_a_resume`.
- **Cost.** None.
