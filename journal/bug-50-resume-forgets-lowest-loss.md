# Bug 50: a resume forgot the lowest held-out loss

- **Found by** the model-run `operator` check (`resume_forgets_lowest_loss`) and the `monitor` check.
- **Symptom.** A run that ended far above its best exited 0, and TensorBoard lost the earlier curve.
- **Cause.** Without a scored checkpoint, a resume assumed that the held-out data had changed, and logged step 0 again.
- **Fix.** It compares the score of the initial weights instead. Replaced scores also clear the training loss that they
  vouched for.
- **Test.** `tests/cluster/test_client_faults.py`.
- **Cost.** None. After a real change of data or metrics, TensorBoard still drops the older points.
