# Bug 52: short fine-tuning trailed backpropagation

**Found by** the model-run benchmarks in [real-models.md](real-models.md).

**How it showed.** One epoch of Whisper's encoder in 4 stages ended 36 to 79% above `backprop`. A perceptron in 4 stages with
`model.initial_weights` reproduces the gap in 80 steps: 0.875 against 0.624.

**Cause.** Heads earn no trust in a short job, so the stages followed late gradients at a fraction of their learning rate.

**Fix.** Such stages wait for each step's own gradients (bug 41), and take them at the full rate. The perceptron ends at 0.632,
and a pretrained encoder-decoder at 0.125 against 0.129 under `backprop`. Whisper and wav2vec2 were not run again.

**Test.** `tests/cluster/test_short_fine_tuning.py`.

**Cost.** That of bug 41.
