# Bug 403: a run of 0.3.0 with a byte-level vocabulary was refused

- **Found by:** An independent, model-run check of upgrades.
- **Symptom:** With a token such as `##-`, a resume and `--from` failed as other data. The fix of bug 329 introduced this.
- **Cause:** The fingerprint covers the token texts, and that fix changed them.
- **Fix:** The fingerprint of an earlier run covers the texts as 0.3.0 derived them. Metrics use the corrected ones.
- **Test:** `tests/unit/test_factory_labels.py`, with a fingerprint from 0.3.0.
- **Cost:** None.
