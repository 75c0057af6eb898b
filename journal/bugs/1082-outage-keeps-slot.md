# 1082: a machine that could not reach the data kept its slot

- **Found by** a model-run test of the fix of bug 853.
- **Symptom.** Without standbys, and with errors that take over 2 F, a healthy spare never got the slot. Release 0.4.0 failed the job instead.
- **Cause.** Each retry of `Worker._build_node` renewed the slot.
- **Fix.** Only the first build renews it. In the case that showed the bug, the spare now takes the slot, and `status` charged 23 s to the failure.
- **Test.** `test_spare_replaces_a_machine_whose_data_server_times_out_slowly` in `tests/cluster/test_worker_errors.py`.
- **Cost.** In an outage of all machines' server, spares and holders take turns, as they already did after quick errors. After it, a spare may take the slot of a build that lasts over 7 F. Not measured.
