# 26: an unusually large batch exceeds `buffer_bytes` during its forward pass (open)

[bugs-buffers-and-flow.md](../bugs-buffers-and-flow.md) has the find and the earlier attempts. A batch's size is known only after its pass; one that does not fit is then given up.

**Attempt.** A prototype ended the pass once the tensors that autograd had saved exceeded the free bytes. With 1.8 MiB free, a batch of 90 times the usual size held 8.8 MiB instead of 158.
That is still above the limit, because a tensor is allocated before it is saved. It also misses the outputs and the passes that keep no graph, and needs a new result of a pass in the protocol. It was not kept.

**Test.** `test_large_batch_stays_within_the_limit_during_its_pass`, expected to fail.
