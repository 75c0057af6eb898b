# 951: one machine with `--stage` among ordinary ones left a stage empty

- **Found by** a model-run test of the core.
- **Symptom.** In a 3 x 1 job on three machines, the one with `--stage 0` started late or after etcd was emptied. Another took its slot, the
  last stage had no worker, and nothing was saved.
- **Cause.** The pinned spare could take only its own stage's slot, and a stage's only worker never moves.
- **Fix.** After another stage has lacked a worker for 10 F, the pinned spare takes the slot of a holder that is not pinned, which then
  restarts as a spare.
- **Test.** `test_pinned_spare_replaces_a_holder_that_another_stage_needs` in `tests/unit/test_slots.py`.
- **Cost.** The stage's unsaved steps may be repeated.
