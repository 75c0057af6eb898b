# Bug 423: a deleted optional file failed a factory that maps it

- **Found by** an independent, model-run check of the fix of bug 345.
- **Symptom.** A restarted worker failed with "unable to open file". It was never released.
- **Cause and fix.** The snapshot made the file exist, but `torch.load(mmap=True)` mapped the original path. It now maps the copy (bug 422).
- **Test.** The row with `mmap=True` of `test_new_process_ignores_an_overwritten_file_that_the_factory_loads`.
- **Cost.** None.
