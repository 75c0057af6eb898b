# Bug 128: a corrected metric kept its old scores

- **Found by** a model-run test of the clients.
- **Symptom.** `best`, retention and early stopping used scores of the old metric.
- **Cause.** A resume compared only the oldest checkpoint's score.
- **Fix.** It evaluates every kept checkpoint.
- **Test.** `tests/cluster/test_checkpoint_scores.py`.
- **Cost.** One evaluation for each kept checkpoint at every resume, beside training.
