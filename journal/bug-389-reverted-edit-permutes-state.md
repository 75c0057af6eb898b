# Bug 389: a reverted edit permuted the saved vectors of a run of 0.3.0

- **Found by** an independent, model-run check of upgrades.
- **Symptom.** The first resume had a renamed layer and failed. With the edit reverted, two layers swapped their moments or weights.
- **Cause.** The failed resume stored its tensor order, and the next one applied it to vectors that record no order of their own.
- **Fix.** A resume or restore ignores signatures that no saved version has confirmed. Joining workers still share them.
- **Test.** `test_a_reverted_edit_does_not_reorder_the_vectors_of_an_earlier_release`.
- **Cost.** None.
