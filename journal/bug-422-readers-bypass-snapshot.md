# Bug 422: `np.loadtxt` and `tarfile` read a changed file despite its snapshot

- **Found by** an independent, model-run check of the fix of bug 345.
- **Symptom.** A restarted worker trained on overwritten statistics, without a warning.
- **Cause.** Those modules capture `open` on import, and `torch.load(mmap=True)` maps the path in native code.
- **Fix.** Their functions are redirected too, once a file has changed. Any other opening of that file in Python causes a warning.
- **Test.** `test_new_process_ignores_an_overwritten_file_that_the_factory_loads`, whose row for `io.FileIO` stays open as a part of bug 345.
- **Cost.** An audit hook in a worker that starts after such a change.
