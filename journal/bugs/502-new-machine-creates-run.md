# 502: an empty machine reaches an emptied etcd first

**Open.** `tests/known_bugs/test_replaced_store.py` has the `xfail` test. No saved step is lost. Two fixes were considered, and neither was built.

- Wait for 6 failure timeouts after the start of etcd's process before creating a run. That delays every new job on a new etcd by up to 9 s, and misses deleted keys and workers that are paused for longer.
- Let the running workers replace a run that has no commit. Enough new machines can commit first, and a forgotten worker would end a job that was started anew on purpose.

An empty machine and an empty store hold nothing that tells this case from a new job. A complete fix needs an explicit step that creates the job.

**Why no rule suffices.** In the test, the running workers are paused while etcd is emptied and the new machine starts. That machine has an empty directory, the job file and an empty store, and gets no message,
exactly as the first machine of a new job does. That one must create a run, so this one does too. The running workers then cannot continue without the store, and cannot know that the other run is a mistake.
Making them wait instead of exiting was considered as well. It would save their restart, but the operator would still have to remove the other run, and a forgotten worker would recreate its old job whenever the keys are deleted.
