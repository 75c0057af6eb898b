# 833: inputs did not reach `forward`

**Found by** the model-run `connectors` check.

**Symptom.** A subclass with `**kwargs` trained without its `attention_mask`.

**Cause.** The inputs were the first microbatch's keys that the signature named. Padding and stacking also dropped a key that some examples lacked.

**Fix.** A stage's inputs follow from its signature alone, and `**kwargs` request all, for own stages too. The dry run leaves out an input that such a call rejects with a `TypeError`, so that a wrapper keeps working. A stacked microbatch without a mask gets one. Any other named input that only some examples have stops the job with its name.

**Test.** `test_forward_gets_every_input_also_if_the_first_microbatch_lacks_it`, `test_own_stage_with_keywords_gets_the_inputs_that_it_accepts`, `test_input_that_only_some_examples_have_is_not_dropped` in `tests/unit/test_huggingface_recipes.py`.

**Cost.** All extra inputs travel to a stage with `**kwargs`.
