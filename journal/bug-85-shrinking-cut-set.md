# Bug 85: shrinking cut set

- **Found by:** The model-run `known` check.
- **Symptom:** An epoch with fewer cuts than the first repeated some.
- **Cause:** A microbatch whose ranks got no cut took its neighbour's.
- **Fix:** Each microbatch first gets one cut, and the others are spread evenly. An epoch with fewer cuts than microbatches
  has one microbatch for each cut. The start searches for such epochs and records them, so workers map an id without
  iterating earlier epochs.
- **Failed attempt:** The first search ended after four equal counts, or if every count was four times the need, and did not
  call `set_epoch`. A later short epoch stopped the job. The search now covers every epoch, unless the count is constant by
  construction: nothing selects cuts, or a pass through each filter draws no random number and the corpus has no `set_epoch`.
- **Test:** `tests/unit/test_factory_labels.py`. On real processes, a job with 8 short epochs of 10 was extended to 20 and
  audited.
- **Cost:** For 50,000 cuts and 30 epochs on one core, a new job starts 0.6 to 0.8 s later with a filter by duration, and 36 to
  37 s later with a random one. A resume reuses the result. Earlier runs keep their mapping.
