# Bug 136: A loss of padded clips got transposed targets

**Found by** an independent, model-run check of recipes.

**Symptom.** Mono waveforms were broadcast against their targets, and the model learned silence.

**Cause.** A `Batch` has time-major targets, but the loss got the model's channel-first outputs.

**Fix.** The targets are transposed back if the features and the outputs are channel-first.

**Test.** `tests/unit/test_pytorch_layouts.py`.

**Cost.** A loss that transposed the targets itself must stop doing so.
