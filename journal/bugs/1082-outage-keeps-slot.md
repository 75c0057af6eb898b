# 1082: a machine that cannot reach the data keeps its slot (open)

- **Found by** a model-run test of the fix of bug 853.
- **Symptom.** Without standbys, and with errors that take over 2 F, a healthy spare never gets the slot. Release 0.4.0 failed the job instead.
- **Cause.** Each retry of `Worker._build_node` renews the slot. Not yet tried: no renewal after the first outage error.
- **Test.** None yet.
