# Bug 56: `backprop` was inexact after a replay

**Found by** the simulator (seed 6149), whose check had then been relaxed.

**Symptom.** After a long pass, a crash or a handover, a step applied gradients from weights of a later step.

**Cause.** A replayed batch ran with each stage's newest weights, and the other stages had already stepped.

**Fix.** Under `backprop` each replica keeps the weights of the steps that some stage has not saved, and runs a replay with
those of its own step. A replica that lacks them asks the stage's others. Leaders read the saved prefix from the first
stage's commit record.

**Test.** `tests/simulation/test_backprop.py`; 12 of its cases fail without the fix. The simulator again requires exact
gradients in every run without failures, now also across handovers. An overdue replica may repeat only the batches that were
incomplete at that time, where it was allowed a whole job's.

**Cost.** Memory for the weights of a few commit periods, within what `buffer_bytes` leaves free, and at least one earlier
version. One more key in each poll of the store.

**Still open.** A stage that restarts on all of its replicas has nothing older than its saved step. If another stage rolls
back further, as when a whole job is killed, the steps between use the newest weights. So do steps whose weights did not fit.
A prototype saved the kept weights in every version file. On 3 dense stages of width 256, on a loaded machine, the largest file grew from
3 to 81 MiB, and the job took 187 s instead of 118 s. It was dropped for that cost, before its run with kills had ended. Without it, two
kills of that job changed its held-out loss from 1.5408 to 1.5414. The other design, a two-phase commit across stages, changes what a saved step means.

**Also fixed.** The changed timing exposed a race in the fix of bug 130. A new leader's first table can lack a guest that is
still joining, and senders dropped its batches. They now wait half a failure timeout.

**An interrupt also triggers it.** An upgrade from 0.3.0 in mid-run once ended 0.13 from the weights of an uninterrupted run. SIGTERM to a
two-stage `train` left the last stage one saved step ahead in 3 of 8 runs of 0.3.0 and 4 of 10 of 0.3.1, and those ended 0.08 to 0.15 away.
One run of each with equal steps was resumed, and was exact. Both releases resumed 0.3.0's directories to bit-identical weights, so the upgrade is not the cause.

**Fix of the interrupt.** An exiting worker first drains (`runtime/process/drain.py`): the first stage's leader issues no further step, and
all keep training until every stage has applied the issued batches. `tests/cluster/test_backprop_stop.py` sends SIGTERM or `stop` during an 8 s
backward pass. Without the drain its four such cases fail, with weights 6e-5 away; with it a resumed job is bit-identical to an uninterrupted one.
The commit record has a new informational field. A stop takes the rest of a step (at most 40 failure timeouts), 4 more timeouts if a stage is dead,
and the removal of one machine 2 more. A drain that lasts a failure timeout commits once early, since a scheduler's SIGKILL may end it.

A drain that times out, or that a worker misses because its signal came over 2 failure timeouts earlier, leaves the stages at different steps, as a crash does.
