# Bug 340: Ctrl-C during a long optimizer step discarded that leader's unsaved steps

**Found by.** An independent, model-run test of the operator's tools.

**Symptom.** With an optimizer step of 2 s, a leader saved none of its unsaved steps, and nothing said so. `stop` on one machine did the same.

**Cause.** The other workers closed their disks within 0.75 s, since only a cluster's `stop` waited for leaders. The leader's own timeout
also counted the time of the step.

**Fix.** A worker that exits keeps its disk available for the leaders that report that they are exiting too. A leader's timeout starts when
its optimizer returns. `stop` on one machine waits as a cluster's does. A leader that gives up logs a warning.

That fix waited for about 10 failure timeouts, so a step of over 15 s still lost its steps. Three more causes were removed:

- The leader, the disks and the launcher had fixed timeouts. Now only the watchdog limits a running step, without its backoff. The supervisor
  has the launcher's timeout, and a worker restarts it while it is in a wait that has its own bound.
- With followers, the leader resigned after 8 failure timeouts, although they were exiting too. An exiting follower now stops reporting, and
  the leader resigns only if one could take over.
- A step that held the interpreter lock blocked its worker's disk, so other leaders gave up. They now wait for up to 40 failure timeouts.

**Test.** `tests/cluster/test_slow_exit.py`, with steps of 30 s for each cause, and one that never returns.

**Cost.** An exit during a hung optimizer step lasts until the watchdog kills that worker: 60 s, or 20 times its longest pass or step. A step that holds the
interpreter lock for 60 s counts as hung for the other workers. A second Ctrl-C exits at once. The reply to an identity request has a new field.

**Still open.** On a cluster, the disks wait for a leader that holds the interpreter lock only after `stop`. Waiting after SIGTERM too was built, and undone for bug 441.
