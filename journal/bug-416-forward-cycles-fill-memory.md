# Bug 416: a reference cycle in `forward` filled a worker's memory

- **Found by** an independent, model-run test of the core.
- **Symptom.** With a recursive local function, the worker of a 0.5 MB stage reached over 2,200 MiB, as in 0.3.0.
- **Cause.** Each cycle held an autograd graph, and a worker's thresholds allow thousands of passes between collections.
- **Fix.** `garbage.py` collects the young generations before each pass. For cycles that outlive a pass, it makes full collections after
  the memory has grown by 64 MiB, and while they find garbage. That worker now peaks at 336 MiB.
- **Test.** `test_the_cycles_of_forward_passes_are_freed`.
- **Cost.** 20 to 40 µs a pass in a small job. A full collection took 0.15 s; they take at most a thirtieth of the time.
