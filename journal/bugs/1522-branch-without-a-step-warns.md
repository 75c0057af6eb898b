# 1522: a lost branch without a step warns of lost steps (open)

**Found by** reading, after [bug 1361](1361-checker-refuses-lost-branch.md). An independent, model-run check confirmed it with version files that a test writes directly.

**Symptom.** A rollback loses two commits that have no step. Their late disk moves them to `missed/`, and `status` warns that saved steps may be lost. Nothing is lost or deleted.

**On workers it did not show.** Three jobs were rolled back after two kills of a leader, two of them finished and one paused at K. An election made no commit in them, so no such branch arose.

**Cause.** A file proves that its parent was acknowledged. Neither a branch nor the holder table names the step at which the history forked, so the disk cannot tell whether the lost commits have one.

**Not fixed.** A branch would have to name its parent's sequence, which changes every version. The disk's own files do not suffice, since it may have deleted the common ancestor.

**Test.** `test_late_disk_reports_no_lost_steps_for_a_branch_without_a_step` is an expected failure.
