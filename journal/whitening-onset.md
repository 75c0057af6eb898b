# When a direction is attenuated (bug 650)

**Problem.** Whitening attenuated a direction for its variance alone. At a low rate, the noisiest directions of a wide model are also those along which
it has the farthest to go. The attenuation faded with the squared share of the deviations from a mean of 16 steps, but a quarter of v = 128 is still 32.

**Result.** v has an exponent for each direction, which is 0 while the gradient's long-term mean has a tenth of the energy in that direction. A gradient with
a negative cosine to the mean erases it. The separate limit for pretrained weights is gone.

Numbers are final held-out losses over backpropagation's, in one process with a delay of 4 and one or two seeds. *Linear* is instead the distance that a linear model of
width 256 moves along one dominant feature in 60 steps, so higher is better. *Wide* is a classifier and a regressor of width 512, for 200 steps of 32 rows at rates of 1e-4 and 3e-5.
The last three columns are tasks of the suite, where whitening gains most. "3x" is three times the tuned rate, for 600 steps.

| Form | Linear | Wide | AdamW | Dense at 0.02 | SGD at 3x |
|---|---|---|---|---|---|
| As it was | 0.16 | 1.15, 1.31 | 0.46 | 0.74 | 0.18 |
| The exponent integrates the cosine to the mean of 16 steps | 1.14 | 1.00, 0.80 | 0.82 | 1.83 | 1.05 |
| The share of a mean over the last third of the job; threshold 0.2 | 1.15 | 1.02, 0.80 | 0.56 | 1.12 | 0.77 |
| ... over the whole job | 1.15 | 1.01, 0.80 | 0.47 | 0.97 | 0.54 |
| ... with a threshold that falls with the sample count | 1.01 | 1.01, 0.78 | 0.47 | 1.24 | 0.68 |
| The product of recent gradients and that mean; threshold 0.1 | 1.15 | 1.02, 0.81 | 0.58 | 0.81 | 1.52 |
| The whole job, and a negative cosine c multiplies the mean by 1 + c; threshold 0.2 | 1.15 | 1.01, 0.80 | | 0.68 | 0.29 |
| ... with one exponent for a tensor (1 + c / 2; threshold 0.3) | 1.10 | 1.06, 0.80 | | 0.67 | 0.32 |
| **1 + 2 c; threshold 0.1** (the product's code, one seed) | **1.15** | **1.00, 0.81** | **0.48** | **0.64** | **0.66** |

**Wrong guess:** the autocorrelation over a few steps tells progress from oscillation. Coupled stages oscillate so slowly that it is 0.2 to 0.5 in a job at its tuned rate, and higher
without whitening. Every form that released a direction late in such a job caused a spike of the loss. So the mean must be slow to grow and quick to fall.

30 steps of distilgpt2 without a delay ended at 3.681 without whitening, 3.707 as it was, 3.700 with a threshold of 0.2 and no erasure, and 3.679 now.

## The onset shortened AdamW's steps

The first form was checked on small tasks and distilgpt2 only, and lost all of Whisper's gain. Its gradient is persistent for about 50 steps. The attenuation then began and shortened
the gradient, while AdamW's second moment still held the long ones. Held-out losses of `whisper_digits` after 199 steps, in one process with one seed; backpropagation ends at 0.183:

| Form | Loss |
|---|---|
| As it was before this change | 0.097 |
| The first form | 0.199 |
| v at most 8; at least 4 where it is larger; both 8 | 0.155; 0.135; 0.116 |
| **The whitened gradient keeps its norm** | **0.126**, and 0.109 on workers |
| ... and v is at most 8; at least 2 | 0.128; 0.107 |

A floor on v would bring the bug back. For random weights, keeping the norm was worse (dense at 0.02: 0.92 against 0.64; CTC: 0.56 against 0.39), so only pretrained stages keep it,
beside those with SGD.

**What remains.** A direction whose mean has less than a tenth of its energy is still attenuated: with three times the noise, the linear model moved 0.16 times as far.
Its excess loss is then under a ninth of one row's share of the batch's noise. SGD at three times its rate keeps less of its gain, since the attenuation starts later.
