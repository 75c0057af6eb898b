# Bug 59: changed data

- **Found by:** The model-run `connectors` check.
- **Symptom:** Restarted and joining workers trained on edited data.
- **Cause:** Only one machine read everything, and an invalid example exempted its whole block.
- **Fix:** Every machine verifies; workers verify again and watch shard files; only invalid examples are excluded. For a
  factory with a long epoch, the machine writes a digest of each example, and a worker compares an example before it first
  trains on it.
  A running worker also spends 1% of its time on comparing a factory's examples again.
- **Still open:** An edited example can be trained on until a periodic comparison reaches it. The first comparison does not
  precede its use if a later epoch moves it to another index, or if `set_epoch` is slow (bug 256). Watching files was
  rejected, because libsndfile and FFmpeg open theirs outside Python.
- **Failed attempt:** Workers compared every example after each training read, before using the batch. That passed the `xfail`
  test and caught the rest of bug 181, but slowed every job with a factory, so it was not kept. Seconds for 20 epochs on two
  cores of a loaded machine, in two runs each:

  | Data set | Without | With |
  |---|---|---|
  | 200 FLAC clips of 3 s | 26, 28 | 29, 32 |
  | 5,000 frames in memory | 13, 23 | 57, 59 |
  | The same, with a `set_epoch` of 20 ms | 18, 20 | Unfinished after 100 |

- **Test:** `tests/unit/test_data_digest.py`
  On real processes, with an epoch of 24 s, a killed worker restarted and named the one edited example of 3,000.
- **Cost:** Each machine reads its data once at start, and a long epoch twice. A worker of such a corpus reads each example
  once more.
