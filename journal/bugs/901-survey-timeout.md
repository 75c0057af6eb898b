# 901: a healthy disk with large versions counted as missing

**Found by** the model-run checks of release 0.4.0, as a lead from reading the code.

**Symptom.** A disk whose survey took over 8 F did not report, so a recovery could offer `--accept-loss` while that disk was reading. It also refused
all other requests until the survey had ended. This was reproduced with slowed reads in a test of the service, and not with a whole job.

**Cause.** The timeout for a hung disk assumes operations of a few megabytes. A survey hashed every stage's newest version in one operation. So did the check of a file that already has a commit's id.

**Fix.** The timeout restarts with every 4 MiB that the operation reads.

**Test.** `test_survey_times_out_only_if_its_disk_stops_reading` in `tests/unit/test_version_service.py`.

**Cost.** A recovery waits for a disk that is slow but still reads.
