# 841: built-in `backprop` depended on how full the buffer was

- **Found by** the model-run `core` check (`backprop_depends_on_buffer_fill`).
- **Symptom.** With a buffer that spills, a run with killed workers ended at other weights than one without.
- **Cause.** The first stage kept its features as bfloat16, but read them again as float32 when the buffer was half full.
- **Fix.** Features that are read again get the same rounding.
- **Test.** `tests/unit/test_dense_replays.py`.
- **Cost.** One conversion in each backward pass behind a backlog.
