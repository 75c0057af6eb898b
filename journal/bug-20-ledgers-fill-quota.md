# Bug 20: ledgers filled etcd's quota

**Found by.** The model-run review check.

**Symptom.** At 345,600,000 batches, commit records had 220 to 670 KB and etcd refused all writes.

**Cause.** A Roaring bitmap takes 14 bytes for every 65,536 ids of a range, and compaction kept 30,000 revisions of any
size.

**Fix.** A prefix of 2**20 ids or more is stored as its length. The retained history is also limited to about 256 MiB. A
full quota is a permanent error that names the remedy.

**Test.** `tests/unit/test_ledger.py` and `tests/unit/test_store_limits.py`.

**Cost.** Format 4; older ledgers still decode. Workers exit at a full quota instead of waiting.

**Notes.** Sizes are tested at 2**31 batches, since a longer job is refused at its start. `workers/*` still has one key
for every data directory that ever joined.
