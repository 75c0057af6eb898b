# Bug 52: short fine-tuning trailed backpropagation

**Found by** the model-run benchmarks in [real-models.md](real-models.md).

**How it showed.** One epoch of Whisper's encoder in 4 stages ended 36 to 79% above `backprop`. A perceptron in 4 stages with
`model.initial_weights` reproduces the gap in 80 steps: 0.875 against 0.624.

**Cause.** Heads earn no trust in a short job, so the stages followed late gradients at a fraction of their learning rate.

**Fix.** Such stages wait for each step's own gradients (bug 41), and take them at the full rate. The perceptron ends at 0.632,
and a pretrained encoder-decoder at 0.125 against 0.129 under `backprop`.

**A collapse remained.** With that fix alone, wav2vec2 ended at 0.293, 0.277 and 2.713 in three seeds, against 0.281, 0.265 and 0.247
under `backprop`. The third emitted only blanks, and exited 1.

**Its cause.** A waiting stage's step still differed from `backprop`'s in two ways. The rule divided the gradient by its usual norm, so
AdamW's steps did not shrink after CTC's large first gradients. It also divided by the usual row count, and not by the step's own.
The two were not tried separately on wav2vec2.

**Second fix.** A pretrained stage is not normalized, and divides by the step's own rows while it waits. A saved state of an earlier
version keeps its normalization, because its moments have that scale. On running workers, all three wav2vec2 seeds now end at
`backprop`'s losses in every digit. After the fixes of bugs 350, 371 and 396, 61 steps of the example gave identical weights under
both rules. The Whisper jobs were not run again. Plain PyTorch still collapses in one seed of
three at the example's rate.

**Tests.** `tests/cluster/test_short_fine_tuning.py`, and `tests/unit/test_fine_tuning_steps.py`, which compares the weights bit for bit.

**Cost.** That of bug 41. With normalization, Whisper's encoder as a classifier of digits reached 0.149 in 200 steps, against `backprop`'s 0.192.
