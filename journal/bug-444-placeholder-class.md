# Bug 444: a library in `PYTHONPATH` failed the start

- **Found by** a model-run repetition of the wav2vec2 example.
- **Symptom.** With `transformers` from `pip install --target`, `train` raised the `ImportError` of an unused dependency.
- **Cause and fix.** The search for layers called `hasattr` on a placeholder class. It now runs no code of the class.
- **Test.** `test_placeholder_class_that_raises_on_any_attribute_is_no_layer`.
- **Cost.** None.
