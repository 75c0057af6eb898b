# Bug 447: a second import lost a database package's configuration

- **Found by:** An independent, model-run check of recipes.
- **Symptom:** The job trained on targets of a tenth of their magnitude, and exited 0.
- **Cause:** The fix of bug 90 imported the package again without the module that configures it.
- **Fix:** The factory's sibling modules are always imported again too. The first, middle and last example of each split
  must equal those of the first import, where this thread can read them. Otherwise the next referrers are added, and the job
  is refused if none is left.
- **Test:** `tests/unit/test_factory_labels.py`
- **Cost:** Twelve more reads for such a corpus.
