# Bug 449: the recovery of a fork failed for good without one leader's disk

- **Found by** an independent, model-run check of the fix of bug 293.
- **Symptom.** Two stages had forked, and stage 1's last leader was lost. Stage 0 took its longer branch (step 7,235), but stage 1 stayed
  at 1,744. Every resume failed with "lacks batches that the first stage has recorded as complete".
- **Cause.** Only a leader's `commit-records/` could replace the stored branch. A follower archived its longer one.
- **Fix.** After the resume, a follower rebuilds the record from its history and version files. A leader's record of that commit replaces it.
- **Test.** `test_resume_keeps_the_longer_branch_without_its_last_leader`. The case and its control each recover in 2 of 2 runs:
  with one resume, and with two on overloaded cores.
- **Cost.** The recovered version has one listed copy until the next repair, and its checksum is computed from the file.
- **Still open.** Each stage selects its branch alone. If every copy of a later stage's longer branch is lost, the first stage still takes
  its own, and the job fails as above. Rebuilding cannot help without a file. A check of the other stages' records before the switch was
  not built: they switch at the same time, so it could delay or fail an ordinary recovery. See
  `test_first_stage_takes_no_branch_that_a_later_stage_has_lost`.
