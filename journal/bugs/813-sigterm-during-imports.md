# 813: a command ignored SIGTERM during its imports

**Found by** the model-run `operator` check: 14 of 148 early signals.

**Symptom.** `kinetic worker` joined the job after SIGTERM, and ran until it was killed.

**Cause.** The handler raised one `KeyboardInterrupt` and recorded nothing. `numpy.random` discards any exception at one point of its import.
Python does the same in finalizers and fork hooks. Every command was affected, and Ctrl-C too.

**Fix.** `kinetic/interrupts.py` defers the interrupt while the main thread is in an import, for at most 5 s, and raises it again if
Python reports it as unraisable. A second signal is raised at once.

**Test.** `tests/unit/test_interrupts.py`.

**Cost.** An interrupt waits for the running import.

**Not built.** A flag that `worker` checks before it starts its supervisor would have covered one command and one interval.
