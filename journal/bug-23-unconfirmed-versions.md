# Bug 23: each election in an outage left a version file

**Found by.** The model-run core check.

**Symptom.** The remaining disks filled while one of three machines was down.

**Cause.** Only files below the confirmed commit were deleted.

**Fix.** Before it writes a new commit, a disk deletes the files above the confirmed one that belong to earlier terms.
The case now stays at 10 files through 11 terms.

**Test.** `test_elections_during_an_outage_add_no_version_files` in `tests/simulation/test_copies.py`.

**Cost.** None measured.

**Notes.** The first attempt also deleted on a repair, which skips the check for a restored store; an existing test
caught that.
