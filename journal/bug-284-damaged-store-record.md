# Bug 284: a damaged record in `store/` gave a traceback or a wrong resume

**Found by.** An independent, model-run reading of the code, and then reproduced.

**Symptom.** A truncated record gave a traceback in `status` and `train`. With one bit of a ledger inverted, `train` exited 0
and the audit found a violation.

**Cause.** The store's files have no checksums, and a leader takes its ledgers from the commit record.

**Fix.** Every command decodes a run directory's records first. `train` also compares each commit's state with that in its
verified version file. The error names the record and the remedy; the job record cannot be rebuilt.

**Test.** `tests/cluster/test_damaged_store.py`, which follows the remedy and audits the result.

**Cost and limits.** One more read of the store for each command. The job record ends with a CRC-32 field, which detects damage that
leaves it valid JSON. A record of an earlier release gets one at its next resume.

**Second fix.** An independent attempt found that only a run directory's checksum was verified, and not if the field's name was
damaged too, and that a record of `null` gave a traceback. `decode_job` now verifies it for every store, and a record of version 4
without it must end with a known field. `tests/unit/test_job_record.py` inverts every bit. A job record that was edited by hand in
etcd is now refused.
