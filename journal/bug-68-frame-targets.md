# Bug 68: frame targets

- **Found by:** The model-run `connectors` check.
- **Symptom:** Targets of shape (clips, time) were broadcast.
- **Cause:** They were taken for one vector a clip.
- **Fix:** Targets that follow the time axis in every probe get a last axis.
- **Test:** `tests/unit/test_factory_labels.py`
- **Cost:** Such earlier runs have another model shape and cannot resume.
