# 1200: an interrupted recovery waits for the operator

**Found by** a model-run tester of the core, by chance: a job of 16 x 1 with one emptied disk lost power twice within 35 s.

**Symptom.** After a power failure with one dead domain of 6 or 17, the recovery's coordinator was killed once it had copied the versions. Every later attempt
waited for that domain or `--accept-loss`, although a single attempt needs neither.

**Cause.** Restarted disks count as one missing domain if the newest versions continue the store's records, and as all otherwise. A commit that was in flight
at the power failure does so by its id. The first attempt had copied it as (epoch, 0), which has neither such an id nor the stored checksum, so the store seemed rolled back.

**Fix.** `continues_record` takes the id from the version's lineage, which a copy keeps. The next attempt thus reaches the first one's verdict, and also keeps the checkpoint pins.
A version from before format 6 has no lineage, so its recovery still waits.

**Test.** `test_recovery_after_a_power_failure_needs_no_operator_if_it_is_interrupted`. **Cost.** None expected, not measured.
