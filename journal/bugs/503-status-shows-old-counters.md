# 503: `status` shows a restored store's older counters

**Found by** the project's own review, as a known issue of 0.4.0.

**Fixed for running clients.** An `Observer` keeps the commit records of its last trusted read until the store is rebuilt, so the counters of the monitor,
its dashboard and its metrics no longer fall. `test_counters_of_an_observer_do_not_fall_with_a_restored_store` shows that.

**Open for a new client.** With every worker down, no reachable process knows the later count, so the `xfail` test in `tests/known_bugs/test_replaced_store.py` stays.
Such a status has `is_store_trusted` false, and the terminal and the dashboard print "at least".

**Rejected.** An error in place of the status: scripts, and the monitor at its start, need the reason that it carries. Null counters: they break every program that reads the field as a number.
