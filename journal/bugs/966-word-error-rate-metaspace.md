# 966: `word_error_rate` was the sentence error rate with a Metaspace tokenizer

- **Found by** a model-run test of the clients.
- **Symptom.** With `SentencePieceBPETokenizer`, the reported rate was 0.69 for a true 0.15. It can select `best`.
- **Cause.** The lone `▁` token is renamed to a space, and the decoder then took the space for the only separator, so `▁one▁two` was one
  word.
- **Fix.** `▁` always separates words.
- **Test.** `test_marked_pieces_are_words_although_a_token_is_a_space` in `tests/unit/test_whole_set_metrics.py`.
- **Cost.** None.
