# 825: A summed CTC loss scales with the microbatch

- **Found by:** the model-run `connectors` and `reports` checks.
- **Symptom:** After `--from` with a larger microbatch, a wav2vec2 job failed as diverged, and the same weights had four times the held-out loss.
- **Cause:** With `ctc_loss_reduction="sum"`, each microbatch counted as one row. The loss and the gradient were those of a mean microbatch.
- **Fix:** The loss is reported per clip. The gradient is that of the sum over the step, as for one large batch.
- **Test:** `tests/unit/test_huggingface_summed_loss.py`.
- **Cost:** Such a job's gradient is `microbatches_per_step` times that of 0.4.0, which matters to SGD and to a fixed clipping norm. A resumed job's history is in the old, larger unit until the new losses replace it.

The options and the failed attempts are in [divergence.md](../divergence.md#like-with-like-bugs-824-to-826).
