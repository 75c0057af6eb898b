# Bug 396: frozen positional tables made an untrained model count as trained

- **Found by** an independent, model-run check of the fix of bug 371.
- **Symptom.** A small seeded CTC model stayed on the blank plateau and exited 1.
- **Cause and fix.** The spectra of frozen tables counted. Frozen embeddings, and frozen parameters that are no layer's weight,
  are now left out. Leaving out all frozen parameters would hide a pretrained encoder under adapters.
- **Test.** `test_positional_encodings_are_no_trained_weights`.
- **Cost.** None. The test for trained weights remains a heuristic.
