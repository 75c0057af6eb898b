# Bug 464: a former leader's old record decides a fork (open)

- **Found by** an independent, model-run check of the fix of bug 449.
- **Symptom.** The resume took step 9,717 instead of 13,821, and the job failed with "the store is older than the disks".
- **Cause.** The launcher switches to that record before the worker compares its newer version files.
- **Not attempted.** On loaded cores, all four of these runs also needed a second resume.
- **Test.** `test_former_leader_continues_a_fork_from_its_newest_version`, an expected failure.
