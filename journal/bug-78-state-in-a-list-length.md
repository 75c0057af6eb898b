# Bug 78: State in a list's length was accepted

**Found by** the model-run `known` check.

**Symptom.** With two replicas, a gain that starts after 1,000 entries of a list was never used.

**Cause.** The search for unsaved state tracked only numbers and arrays.

**Fix.** It also tracks the lengths of collections, and extends those that grow. For a clock or a file, `external_state.py`
repeats a pass with a time that is a year later, and with extrapolated copies of the files that a pass rewrites or extends,
also through a handle that the layer keeps open. It moves a read-only file that each pass advances to its last position in the job,
counted in lines if `next` has disabled `tell`.
Refusing every pass that reads a file that it writes was rejected, because a CSV log does so to write its header.

**Still open.** No check at start can tell a file that another process will change from a constant one: both give the same passes.
Refusing every read would refuse a layer that loads noise samples. Nor does the check find a file that only a descriptor, native code or a
`csv.reader` refers to. Moving every descriptor of the process would also move those of the data and of the caller's other threads.

**Test.** `tests/unit/test_pytorch_derived_state.py`; a file that another process writes, a descriptor and a `csv.reader` are
expected failures.

**Cost.** Such a job is refused at start. The dry run makes at least two more passes.
