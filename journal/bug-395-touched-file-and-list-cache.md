# Bug 395: a touched file made evaluations keep a cache in a list

- **Found by** an independent, model-run check of the fix of bug 359.
- **Symptom.** `train` reported a loss of 0.97 instead of 0.30. It was never released.
- **Cause.** A new modification time made evaluations reuse their model, and only its dictionaries were restored.
- **Fix.** A file that equals its snapshot is unchanged. A layer's lists are restored too, as are nested lists and dictionaries.
- **Test.** `test_evaluation_after_a_change_of_a_file_uses_no_list_of_earlier_weights`.
- **Cost.** What an evaluation appends to a layer's list is discarded afterwards.
