# 1061: a sole replica had standbys although its head has changing buffers

- **Found by** a model's reading of the fix of [832](832-standbys-corrupt-buffers.md). The corruption was not run on workers.
- **Symptom.** A job with one replica whose `create_head` module has a changing buffer was planned with standbys, which is the condition of 832.
- **Cause.** Heads use the sole replica's sequential buffers, but only the stages and the loss were inspected.
- **Fix.** `BufferPolicy.record_sequential_buffers` got the heads too. The fix of [600](600-no-standbys-with-buffers.md) has replaced it.
- **Test.** `tests/unit/test_pass_sequence.py`.
- **Cost.** **Availability:** until then, such a job had no standbys. The built-in heads have no persistent buffer.
