# Bug 59: changed data

- **Found by:** The model-run `connectors` check.
- **Symptom:** Restarted and joining workers trained on edited data.
- **Cause:** Only one machine read everything, and an invalid example exempted its whole block.
- **Fix:** Every machine verifies; workers verify again and watch shard files; only invalid examples are excluded. For a
  factory, the machine writes a digest of each example, and a worker compares every microbatch after reading it. If its rows have
  the table's checksums, nothing is read again. Otherwise each example is read with the table's seed.
  With `set_epoch`, a worker digests a window of microbatches in their epoch, compares the window's examples in epoch 0, and then
  compares each read with the window. That takes two calls of `set_epoch` a window.
- **Still open:** The table covers what an index reads in epoch 0 with one seed. It misses a noise file that this read does not
  open, and finds an example that a later epoch moves only when its first index is read. A run of 0.3.0 may have a `set_epoch` that
  cannot return to 0, so its later epochs are not compared. Watching files was rejected, because libsndfile and FFmpeg open theirs
  outside Python.
- **First attempt:** Workers read every example again, in epoch 0, after each training read. That passed the `xfail`
  test and caught the rest of bug 181, but slowed every job with a factory, so it was not kept. Seconds for 20 epochs on two
  cores of a loaded machine, in two runs each:

  | Data set | Without | With |
  |---|---|---|
  | 200 FLAC clips of 3 s | 26, 28 | 29, 32 |
  | 5,000 frames in memory | 13, 23 | 57, 59 |
  | The same, with a `set_epoch` of 20 ms | 18, 20 | Unfinished after 100 |

- **Test:** `tests/unit/test_data_digest.py`
  On real processes, with an epoch of 24 s, a killed worker restarted and named the one edited example of 3,000.
- **Cost:** Each machine reads its data once at start, and a factory's twice. The table has the seconds of the data code alone,
  before and after comparing every read, in one run on one core of a loaded machine. The data is in memory, and `set_epoch` takes 20 ms.
  Each replica digests whole windows, including the other replicas' microbatches. A whole job of 20 epochs on the third data set,
  with two stages of two replicas on two cores, took 29 s, and 16 s with `data.verify_values = false`.

  | Data set | Start, before | Start, after | Later epoch, before | Later epoch, after |
  |---|---|---|---|---|
  | 200 clips of 300 frames | 1.08 | 1.25 | 0.013 | 0.022 |
  | Augmented | 0.97 | 1.07 | 0.016 | 0.144 |
  | Augmented, with `set_epoch` | 1.57 | 1.70 | 0.038 | 0.473 |
  | 5,000 frames | 0.56 | 2.05 | 0.048 | 0.067 |
  | Augmented | 0.48 | 2.01 | 0.056 | 1.796 |
  | Augmented, with `set_epoch` | 1.34 | 3.06 | 0.104 | 5.552 |
