# 1041: uploads failed on a store without `If-Match`

- **Found by** a model-run test of the fixes.
- **Symptom.** No link could be moved on a store that answers it with HTTP 501. The fix of bug 921 caused it.
- **Cause.** Every move of a link was conditional.
- **Fix.** Such a store gets a plain write, as in 0.4.0.
- **Test.** `test_links_move_on_a_store_without_if_match` in `tests/cluster/test_uploads.py`.
- **Cost.** On such a store, a late request can still move a link back until the next pass.
