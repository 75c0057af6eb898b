# 1061: a sole replica had standbys although its head has changing buffers

- **Found by** a model's reading of the fix of [832](832-standbys-corrupt-buffers.md). The corruption was not run on workers.
- **Symptom.** A job with one replica whose `create_head` module has a changing buffer was planned with standbys, which is the condition of 832.
- **Cause.** Heads use the sole replica's sequential buffers, but only the stages and the loss were inspected.
- **Fix.** `BufferPolicy.record_sequential_buffers` gets the heads too.
- **Test.** `test_sole_replica_stays_alone_if_any_pass_could_change_a_buffer` in `tests/unit/test_pytorch_buffers.py`.
- **Cost.** **Availability:** such a job has no standbys (bug 600). The built-in heads have no persistent buffer.
