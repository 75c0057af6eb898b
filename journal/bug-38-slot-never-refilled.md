# Bug 38: a slot stayed empty while a spare waited

**Found by.** The model-run check `operator`.

**Symptom.** After the replica count was lowered and raised again, one stage lacked a replica for good.

**Cause.** One worker's id was in two slot records, and a slot counted as served if its holder was present in any stage.

**Fix.** A slot counts as served only if its holder is present in that very slot, or is a guest that was lent from it.

**Tests.** `test_slots.py::test_slot_whose_holder_serves_another_slot_is_refilled`.

**Cost and limits.** None.
