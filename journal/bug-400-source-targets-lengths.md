# Bug 400: a separation loss got the source count as its lengths

- **Found by:** An independent, model-run check of recipes.
- **Symptom:** With a mixture (time,) and its sources (2, time), a loss that masks by `lengths` used 2 samples of each clip. The
  job ended at 0.109 instead of 0.00014.
- **Cause:** The sources were taken for 2 frames of targets at another frame rate.
- **Fix:** If the features are waveforms and the targets' last axis is as long as they are, a loss or a metric with a `lengths`
  parameter gets the waveforms' lengths, and so does that loss's `count_labels`. Transposing the targets in the data was
  rejected: it would change the digests of earlier runs, and the rows that a loss without `lengths` gets.
  Crops of shape (channels, time) without lengths had the same result, and their time axis is ambiguous. The start now refuses
  them, and names `data.time_axis`, if the loss's gradient shows that `lengths` masks the last axis. Waveforms of different
  lengths with such sources are still refused unless the mixture has the shape (1, time). Counting them as channel-first
  trained a linear separation, but caused bug 460 and was undone.
- **Failed attempt:** Padding only the targets' last axis. Both losses then failed at the start, because the sources still counted as frames.
- **Test:** `tests/unit/test_pytorch_layouts.py`, `tests/unit/test_factory_labels.py`
- **Cost:** Up to two more calls of such a loss at the start.
