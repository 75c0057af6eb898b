# Bug 70: `--set ...=False` passed a true value

- **Found by** the model-run `connectors` check (`set_false_becomes_true`).
- **Symptom.** A factory got the string `"False"` and turned its option on.
- **Cause.** `--set` takes any value that is not TOML for a string.
- **Fix.** Other spellings of `true`, `false` and `none` are refused unless they are quoted.
- **Test.** `tests/unit/test_override_spelling.py`.
- **Cost.** The strings `True`, `False` and `None` need quotes.
