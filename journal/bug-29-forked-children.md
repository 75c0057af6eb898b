# Bug 29: a data set's child processes blocked starts and resumes

**Found by.** The model-run checks `review`, `connectors`.

**Symptom.** A `multiprocessing.Manager` kept a killed worker's directory locked. Leaving a `with Pool()` block stopped
the worker instead of the pool.

**Cause.** A fork shares flock(2) locks, and inherits the SIGTERM handler and the event loop's wakeup descriptor.
Nothing ended a worker's children.

**Fix.** Fork hooks close the locks in the child, restore SIGTERM's default action, and end the child when its parent
has gone. SIGTERM is blocked across the fork, so an immediate `terminate` is not lost. The supervisor is a subreaper,
and terminates the other orphans of its session.

**Tests.** Two tests in `test_user_code_faults.py`.

**Rejected and wrong approaches.** PR_SET_PDEATHSIG fires when the forking thread ends, not its process. POSIX record
locks are not inherited, but closing any descriptor of the file releases them.

**Cost and limits.** Each forked child has one more thread. A program that calls the Python API keeps its own signal
handlers in its own forks.
