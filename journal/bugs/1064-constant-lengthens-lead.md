# 1064: a constant in the loss lengthened the lead (partly open)

**Found by** a model-run review of the documented limits. **Symptom.** With 100 added to a cross-entropy, the lead limit was 8 steps instead of 2.

**Cause.** The tolerated delay is the one that changes the loss by 5%, and that share included the constant.

**Fix.** The dry run minimizes the user's loss over free outputs, with up to 40 steps of Rprop, and the limit uses the loss above that floor. The search ends with a floor of 0 once it is below
a tenth of the loss of zero outputs, so most jobs are unchanged. A loss with parameters or with a stage's tensors has no floor, since training lowers those terms. A floor above the running loss is ignored.

**Rejected without a run.** The deviation of the loss between batches ignores a constant too, but is far below the loss for an untrained classifier or for many targets. It would shorten their leads.

**Test.** `tests/unit/test_loss_floor.py`.

**Cost.** Up to 40 passes through the loss for each sample of the dry run, not timed. The entropy of smoothed or soft labels is such a floor, so those jobs can have shorter leads. With a smoothing of 0.1 in a function, an independent check
found a limit of 2 steps instead of 8, as without smoothing. The final loss changed by under 0.1%, on two tasks at delays of 4 to 200 in one process.

**What remains.** A constant below a tenth of the first loss still counts: 0.1 gives a limit of 8 steps instead of 2. So does the smoothing of `nn.CrossEntropyLoss`, which is not searched for a floor.
Both are expected failures in that test file. A lower threshold was not tried: a search that ends in a local minimum would give a false floor, and a tolerated delay near 0 when the loss reaches it.
