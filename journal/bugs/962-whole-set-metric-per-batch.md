# 962: a metric of the whole held-out set failed the job on one batch

- **Found by** a model-run test of the clients.
- **Symptom.** An equal error rate on a held-out set in class order raised in every evaluation. The job trained to its end and exited 1
  without a score.
- **Cause.** A metric is first called on each batch, to learn whether it returns a sum and whether joining changes it. An exception there
  ended the evaluation, although only the joined value is reported.
- **Fix.** Such a batch is kept without a value. The exception is raised only if the metric turns out to need that value. The start's check
  still raises, so that a faulty metric is refused before training.
- **Test.** `tests/unit/test_whole_set_metrics.py`.
- **Cost.** None. A metric that is undefined for the first training microbatch is still refused at the start.
