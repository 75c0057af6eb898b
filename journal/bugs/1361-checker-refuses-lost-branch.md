# 1361: the fork checker refused a true report

**Found by** a sweep of the simulator: `python -m tests.simulation 7003749 7003750 --forks`.

**Symptom.** "worker3 reports (0, CommitId(term=2, number=2)) as lost, although the job has its steps".

**Cause.** The test was wrong. The disk had commits 2-2 to 2-4 of a branch that a rollback had lost, with steps 127, 133 and 146, and rightly moved that whole branch to `missed/`. The first two commits of term 2 had no step,
so 2-2 had the weights of the job's ancestor 1-7. The checker required lost steps in each single file.

**Fix.** A file without lost steps passes only if the same report has one with lost steps, and the checker's own chain of commits shows that it is no ancestor.

**Rejected.** To leave such files out of `missed/`: a branch would have to name its parent's sequence, which changes every version for one superfluous file.

**Tests.** `test_late_disk_keeps_a_lost_branch_that_starts_with_commits_without_a_step` has the seed, and `test_checker_notices_an_ancestor_among_the_lost_files` a planted bug. Seeds 7,003,700 to 7,003,899 pass.

**Cost.** None. By reading, a lost branch of only two commits without a step would still warn that steps may be lost; no seed has shown that.
