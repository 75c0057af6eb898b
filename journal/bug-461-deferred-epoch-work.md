# Bug 461: the comparison of microbatches rebuilt an epoch's table every 50 ms

- **Found by** an independent, model-run check of the fix of bug 59.
- **Symptom.** A job whose data set builds a table on each epoch's first read took 122 to 134 s instead of 28.
- **Cause and fix.** A window's length followed only the time of `set_epoch`. It now includes the first read after it.
- **Test.** `test_a_worker_rarely_changes_an_epoch_whose_first_read_is_slow`.
- **Cost.** That job still takes 64 s (one run), because bug 59 reads its examples four times.
