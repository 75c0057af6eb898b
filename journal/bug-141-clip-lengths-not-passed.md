# Bug 141: The first stage got no lengths under another parameter name

**Found by** an independent, model-run check of recipes.

**Symptom.** A stage with `input_lengths=None` read padding, and accuracy was 0.46 instead of 1.0.

**Cause.** For clips with one label, the lengths are an extra input, which went only to a parameter named `lengths`.

**Fix.** They also go to the first stage's second parameter if it is required, or if it defaults to `None` and its name
contains `len`. Passing them always would break stages such as `nn.LSTM`, whose second parameter is something else.

**Test.** `tests/unit/test_pytorch_layouts.py`.

**Cost.** None.
