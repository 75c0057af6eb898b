# Bug 90: thread bound data set

- **Found by:** The model-run `connectors` check.
- **Symptom:** A data set with an SQLite connection failed in the first pass or the final evaluation.
- **Cause:** It was created in one thread and read in others.
- **Fix:** The first, middle and last example of each split are read from another thread. If that fails, the factory is
  called again in a thread that then makes every read. If the connection was opened on import, that thread imports private
  copies of the factory's modules.
  That left out a connection of an installed package or of another import path. The thread now goes on to the packages that
  refer to `sqlite3`, and then to their referrers, until the corpus is readable.
- **Failed attempt:** Importing every module outside `site-packages` again included NumPy if a `.pth` file provides it, and
  NumPy refuses a second import.
- **Test:** `tests/unit/test_factory_labels.py`
- **Cost:** Twelve more reads for every corpus. For such a one, further calls of the factory, and possibly further imports.
- **Still open:** A connection that only the calling program opens is refused with that cause. No handling of threads can fix
  it: with `check_same_thread=False`, the same job failed in its first pass, because workers are new processes that do not
  have the caller's objects. If the factory opens a connection when the caller has given it none, the job trains.
