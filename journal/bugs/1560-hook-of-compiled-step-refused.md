# 1560: a compiled `step` with a post hook was refused

**Found by** an independent, model-run check of the fix of [bug 1521](1521-compiled-hook-is-refused.md), which caused it. No release had it.

**Symptom.** With `optimizer.step = torch.compile(optimizer.step)` and any post hook, `kinetic train` exited 1 with "attempted to set_stance in a torch.compile region".

**Cause.** The detector of writes changes the compiler's stance around a hook, and the compiled step traced that call.

**Fix.** The compiler is disabled for the detector's wrapper. On workers, the job now ends at the same loss as in 0.4.0.

**Test.** `test_post_hook_of_a_compiled_step_bounds_the_passes`.

**Cost.** The compiled graph ends at each observed hook. That was not measured.
