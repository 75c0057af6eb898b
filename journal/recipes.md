# Giving PyTorch's result for ordinary recipes

At 480e38d, several ordinary recipes exited 0 with a wrong result. A class-weighted loss gave an update that was 28.5% off,
a margin loss's parameters were never trained (9.89 against PyTorch's 1.34), and an attention model got a CTC error rate.
Others were refused: pooled classifiers, labels of -100 and channel-first boundaries. The back end assumed what a loss and
a tensor look like. It now measures both in the dry run, and refuses what it cannot reproduce.

## The loss's denominator

A step's loss is S / N over all its microbatches, and the back end took N to be the label count.

| Option | Result |
|---|---|
| Read `weight` and `ignore_index` from `nn.CrossEntropyLoss` | Not built: it misses functions, hand-written masks and means over clips |
| Make the user declare N | Wrong by default. Kept as `count_labels`, for losses that fit nothing |
| Compare the loss values of two parts of a batch | Not built: an untrained model has nearly the same loss on every row, so any weights fit |
| **Compare gradients** | Appending rows scales the others' gradient by N / (N + N'), whatever the values |

A class's weight is measured when the class first occurs, so a rare one is not missed. That takes 1.6 ms a class with
50,000 outputs, once in each first-stage worker and evaluator. Measuring 64 classes at once was expected to be ten times
faster, and took 0.8 ms a class. It could miss weights that average to 1, so it was removed.

Two faults of the first version: a fixed tolerance of 1e-4 refused a loss under bfloat16 autocast, and a pooled classifier's
class weights were counted for each frame. 19 recipes now match one PyTorch step on six joined microbatches to 2e-5.
Two denominators that agree on the dry run's clips cannot be told apart; labels are then assumed.

## Loss parameters, hooks and averages

A loss module joins the last stage. The heads keep its initial parameters, which was enough: with a constant rate the margin
loss ends at 1.341 against PyTorch's 1.336, and with the default schedule at 1.56 against 1.68 under `backprop` (one run each).

The optimizer steps a copy of the weights on another thread, so a hook that reads the model sees whichever version a pass
has loaded. Such hooks are refused. The built-in average is saved under the model's names, so that evaluation, `best` and
export needed no change. A scheduler follows the job's progress, because the stage's step means something else after a
restore with larger steps: the rate continued at 2e-8, and now at 1.01e-3 with either step size.

## The head of an encoder

A decoder's loss cannot score encoder frames. A CTC head seemed the obvious substitute, since joint CTC and attention
training is standard. It was no better than a head without a gradient. These are held-out losses of `examples/attention` on
running workers, without length buckets. The plain loop ends at 0.145, 0.142 and 0.157.

| Boundaries, and the encoder's head | Loss |
|---|---|
| Both, CTC | 0.180, 0.171, 0.183 |
| Only the one inside the decoder | 0.145 |
| Only the one after the encoder: CTC (agreement 0.12); no gradient | 0.182; 0.178 |
| ... one attention layer (agreement 0.38); a whole decoder layer (0.52) | 0.147; 0.153 |
| **Both, the frame head and one attention layer** | **0.139, 0.140, 0.151** |

Variants of that head in one process, with gradients 3 steps late, two seeds. Backpropagation ends at 0.150 and 0.145.

| Position codes | Loss | Without the frame head |
|---|---|---|
| Fractions of the length, on tokens and frames | 0.152, 0.154 | 0.146, 0.145 |
| Absolute, on tokens and frames | 0.147, 0.148 | |
| **Absolute, on tokens only** | **0.140, 0.143** | 0.137, 0.139 |

The first had the lowest loss of its own and trained the worst encoder, probably because it does not need the positions
that the real decoder needs. The frame head stays because it fits any layout. The head was chosen on this one generated
task, with at most 10 tokens a clip; long utterances and transducers are unmeasured.
