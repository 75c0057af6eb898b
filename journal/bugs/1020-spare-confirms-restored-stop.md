# 1020: a spare confirms the stop of a restored store

**Found by** a model-run tester of the fix of bug 812.

**Symptom.** A spare that started first on a restored etcd exited with 0, and so did a waiting client with "the job is stopped", although the job then trained on.

**Cause.** Any data directory confirmed a stop. A spare's has no roster, so after a recovery its copy of the job record does not count, and it may have missed the resume.

**Fix.** Only a machine with a roster confirms a stop. Any other waits, for up to 5 minutes, until the stop is cleared or confirmed.

**Limit.** A machine with a roster that has missed the resume, and starts first, still confirmed the old stop ([bug 910](910-machine-confirms-restored-stop.md)).

**Test.** `test_clients_believe_the_stop_of_a_restarted_etcd_once_the_roster_does`. **Cost.** One read at the start of such a machine.
