# 941: a tokenizer's padding on the left was refused

**Found by** a comparison of 27 recipes of Transformers with plain PyTorch.

**Symptom.** A Llama job whose collator pads on the left stopped with "pad on the right".

**Cause.** Kinetic derived lengths from every `attention_mask`, although such a model reads only the mask.

**Fix.** The batch is accepted for a model of Transformers under its own loss or a loss of the batch. Other stages rely on lengths, and still get the error.

**Test.** `test_only_a_model_of_transformers_accepts_padding_on_the_left` in `tests/unit/test_huggingface_recipes.py`.

**Cost.** None.
