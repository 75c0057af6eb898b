# Bug 95: An early microbatch of one clip made BatchNorm refuse the job

**Found by** the model-run `recipes` check.

**Symptom.** The job was refused with some seeds only.

**Cause.** The dry run lacked the hooks with which workers use the running statistics for one value a channel.

**Fix.** `borrow_module` installs them.

**Test.** `tests/unit/test_pytorch_unseen_batches.py`.

**Cost.** None.
