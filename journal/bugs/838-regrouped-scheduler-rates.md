# 838: a restore with another stage count gave layers other layers' rates

- **Found by** the model-run `connectors` check (`regrouped_scheduler_keeps_other_rates`).
- **Symptom.** With layer-wise rates and a scheduler that a hook advances, the new stages trained at the rates of other layers, with exit 0,
  or failed in `zip`.
- **Cause.** A new stage loaded the `stateful` objects of the last saved stage that it overlaps, and only tensors in them were refused. A
  scheduler lists one rate for each group.
- **Fix.** `join_objects` records the entries whose lists or keys differ between the joined stages. Such an entry, or one whose list has
  another length than in the new object, is refused before workers start, with the remedies. Equal groups in every stage still restore.
- **Rejected.** Matching a list to groups by its length: `milestones = [30, 60]` looks like the rates of two groups.
- **Test.** `test_scheduler_with_rates_of_other_layers_is_refused` in `tests/unit/test_changed_jobs.py`.
- **Cost.** A registered history that differs between joined stages is refused too.
