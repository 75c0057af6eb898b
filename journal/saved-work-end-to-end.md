# Saved steps and uploads, end to end

**Question.** The fixes of lost steps and uploads were each tested alone. Does one real job outlast all of their faults in a row?

**Setup.** The Conformer of `examples/ctc` on the spoken digits with four augmented copies, for 5 epochs (4,050 microbatches), as 2 x 2 with `durable_copies = 2`. Four `kinetic worker` commands, etcd 3.4.23 and
SeaweedFS shared three cores of a busy machine. A monitor uploaded a checkpoint every 10 s, through a proxy that reset the connection at the response to 20% of the successful writes and 2% of the reads.

| Seconds | Event | Saved steps |
|---|---|---|
| 51 | The first `best` is uploaded. `etcdctl snapshot save` runs. | 198, 198 |
| 54 | Both holders of stage 0 get SIGTERM together, and exit 0. Their directories are deleted. | 216, 215 |
| 68 | Two empty machines serve. | 270, 270 |
| 72 | etcd was killed, and restored from the snapshot, whose holders no longer exist. The workers have rebuilt it without an operator. | 300, 300 |
| 106 | The monitor was killed, and its output directory deleted. A new one has uploaded. | 599, 598 |
| 207 | The monitor exits 0. | 2,025, 2,025 |

**Result.** No saved step fell in any read of the store. `audit` passed P1 to P5 on 5,996 step records, `status` had no warning about copies, and no disk had `missed/`. The proxy lost 19 responses to PUT, 20 to GET and 8 to HEAD.
All four remaining uploads matched their manifests. `kinetic evaluate` loaded `best` from the bucket with a held-out loss of 0.0121, and `final` with 0.0189, as the monitor had reported.

A second run, of 4 epochs and with SIGTERM to the holders of stage 1, passed too. It lost 58 responses, and `best` had 0.0102 and `final` 0.0108.

Neither found a bug. The files are too small for multipart uploads, which `tests/cluster/test_uploads.py` covers.
