# 1521: a post hook with `torch.cond` or `fullgraph=True` was refused

**Found by** an independent, model-run check of the fix of [bug 1400](1400-every-hook-pays-for-bounds.md), which caused it. No release had it.

**Symptom.** `kinetic train` exited 1 with "torch.compile with fullgraph=True found no compiled frames". In one process, `torch.cond` raised `NotImplementedError`. Both hooks trained before that fix.

**Cause.** The detector is a dispatch mode. PyTorch compiles no frame under one, and requires it to accept higher-order operators.

**Fix.** An observed hook runs with the compiler's stance `force_eager`. A higher-order operator counts as a write, since the operators in its functions are not observed.
The stance is global, but a step with user code holds the lock that every pass needs.

**Test.** Two cases of `test_each_form_of_write_bounds_the_passes`. The job with the compiled hook now completes on workers.

**Cost.** None expected, not measured. Since the fix of bug 1400, a compiled post hook runs uncompiled until its first write.
