# 804: late disks deleted missed versions of earlier formats

**Found by** the model-run `operator` check.

**Symptom.** After an upgrade with `--accept-loss`, late disks deleted their later versions, with no `missed/` and no warning.

**Cause.** A file was kept only if its own checksum proved it intact, and files before format version 5 have none.

**Fix.** A file is kept unless it is provably damaged.

**Test.** `test_late_disk_keeps_missed_versions_that_have_no_checksum` in `tests/unit/test_missed_versions.py`.

**Cost.** `missed/` may hold a damaged file of an earlier format.
