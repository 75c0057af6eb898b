# Bug 74: Error rates were wrong with a start token or one-character words

**Found by** the model-run `recipes` and `reports` checks.

**Symptom.** `error_rate` was near 1 at a loss near 0, and `word_error_rate` was 90% instead of 38%.

**Cause.** A shift of the token ids was guessed from the first token, and the token unit from the tokens' lengths.

**Fix.** The reference is the targets of the CTC call. Words need one shift that fits every clip of the batch, and are
not reported otherwise. `prepare` records `token_unit` in `metadata.json`. Without that record, a vocabulary of digits
counts as words.

**Test.** `tests/unit/test_pytorch_error_rates.py`.

**Cost.** A new optional field in `metadata.json`. Other one-character words in earlier shards or a factory's corpus
need `decode_tokens`.
