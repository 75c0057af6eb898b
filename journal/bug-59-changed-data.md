# Bug 59: changed data

- **Found by:** The model-run `connectors` check.
- **Symptom:** Restarted and joining workers trained on edited data.
- **Cause:** Only one machine read everything, and an invalid example exempted its whole block.
- **Fix:** Every machine verifies; workers verify again and watch shard files; only invalid examples are excluded. Still
  open: a restarted worker samples a factory whose epoch takes over 30 s. A full read there would outlast the build
  watchdog, and a digest for each microbatch fits neither the job record nor later epochs; neither was built.
- **Test:** `tests/unit/test_data_digest.py`
- **Cost:** Each machine reads its data once at start, unless its shard files are the verified ones. One test that
  accepted an edit on a joining machine now expects the refusal, which no longer fails the job.
