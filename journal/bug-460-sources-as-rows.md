# Bug 460: a separation loss got rows instead of (clips, sources, time)

- **Found by** an independent, model-run check of the fix of bug 400.
- **Symptom.** A loss that sums over the last axis summed over the sources, and the job exited 0 at 4e6 instead of 1.8.
- **Cause and fix.** Waveforms of different lengths had been made channel-first. That is undone, also without a collate function,
  because a refusal is better than this result.
- **Test.** `test_sources_from_a_collate_function_keep_their_layout`.
- **Cost.** That part of bug 400 stays open.
