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

Two batches of an untrained model still missed masks that only later examples have, masks that depend on the outputs, and
denominators that agree on those clips.

| Option | Result |
|---|---|
| Probe more batches | Not built: no number suffices |
| Read the divisor from the autograd graph | Not built: it misses weights that are normalized before the sum |
| Compare the batch with one of its rows | Not built: it fails for a microbatch of one clip, or of masked rows only |
| **Append each batch to a few fixed rows** | Exact in all these cases. The count returns with the gradient. |

That raises a tiny last stage's pass from 0.7 to 1.7 ms. At 20 million parameters and 16 rows it was lost in the noise. PyTorch's
own losses and steps of one microbatch skip it. A loss that depends on its padding has no such denominator, and keeps the dry
run's. The first version refused a loss whose classifier starts at zero, which gives no gradient; measurements now fill that matrix.

## Backward hooks

Autograd got the gradient of a microbatch's summed loss, which is hundreds of times PyTorch's. A clamp saturated, and an auxiliary
loss that a custom function injects all but vanished. A linearity probe would miss hooks that fire at random, so every pass now
has the scale of gradient accumulation. Scaling the weight gradients back takes 5 ms for 21 million parameters. With float16 the
sum stays, since it does the work of a `GradScaler`.

## State outside buffers

| Option | Result |
|---|---|
| Repeat a pass, with a tolerance of 1% | The first version. It missed slow annealing, thresholds, and state that only the backward pass uses. |
| Refuse any attribute that changes | Not built: it refuses position caches and counters for logs |
| Replicate such attributes like buffers | Not built: evaluation would need them in `model.safetensors`, which then fails a strict load |
| **Extrapolate what keeps changing, and compare outputs and gradients** | Chosen |

The repeated pass runs the stages in reverse order, which also finds a value that one stage passes to another through an
attribute. Ten stock architectures with caches pass, among them `weight_norm`, pruning, Llama and two Conformers. Only numbers and
arrays are extrapolated, so a threshold on the clock, on a file or on a list's length is not found.

## Changed data

A sample of 128 microbatches missed any small edit. File times would refuse a copied corpus and say nothing about a factory's code,
so each start now reads everything: 1.7 GB/s a core for cached shards, and one epoch of loading for a factory. Only one machine
of a cluster does so, because all of them join at once and may share a file system.

## Three more ports

These are held-out losses on running workers, with seed 0 unless three are given. The texts are docstrings of Python's standard
library, and the images are scikit-learn's digits.

| Recipe | Plain PyTorch | First attempt | Now |
|---|---|---|---|
| all-MiniLM-L6-v2 as a classifier, 3 stages | 0.520 | 0.510 | |
| distilgpt2 with PEFT's LoRA, 2 stages | 4.647 | Refused for its frozen tied embedding; then 4.970, since label padding of -100 became 0 | 4.689 |
| A VQ-VAE with SGD at a rate of 0.1, 2 stages | 0.054, 0.053, 0.065 | The heads lacked the commitment term; then it diverged, or ended at 0.587 | 0.063, 0.060, 0.059 |

The late commitment gradient was the wrong suspect for that divergence: `delayed` reached 0.057, while `backprop` with a look-ahead of 4
ended at 0.56. On a quadratic, a look-ahead of L divides SGD's highest stable rate by 1 + 2 L. L = 1 gave 0.061, 0.046 and 0.059,
but only 0 is safe at every rate that suits PyTorch. A small CNN with SGD ended at 0.864, 0.866 and 0.864 for L = 0, 1 and 4, and
at 0.861 under `backprop` (means of three seeds). SGD with several replicas is unmeasured.

## Loss parameters, hooks and averages

A loss module joins the last stage. The heads keep its initial parameters, which was enough. The margin loss seemed to
end 9% behind PyTorch, but that twin had a constant rate, and 800 steps are too few to gain from a decay.

| Seeds 0, 1 and 2 | Constant rate, weight decay 0.01 | Default warm-up, decay and weight decay |
|---|---|---|
| Plain PyTorch | 1.336, 1.215, 1.253 | 1.689, 1.515, 1.604 |
| `backprop` | 1.367, 1.222, 1.336 | 1.678, 1.533, 1.625 |
| Default rule | 1.276, 1.092, 1.195 | 1.490, 1.314, 1.373 |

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

## The rate of the wav2vec2 example

After the heads got a look-ahead, one run at 2e-4 collapsed to blanks, as plain PyTorch does in one seed of three. One run cannot
say whether that change matters. Halving the rate avoided a collapse in two seeds, but was worse under both rules and widened the
gap, so the example keeps 2e-4. [Its README](../examples/wav2vec2/README.md#quality-against-backpropagation) has the losses.

## Results of the examples, with release 0.3.0

| Seeds 0, 1 and 2 | `train_plain.py` | Kinetic | Kinetic under `backprop` |
|---|---|---|---|
| `examples/recipe`, final word error rate | 3.0%, 9.7%, 5.0% | 2.3%, 2.7%, 3.0% | 2.7%, 6.0%, 4.7% |
| `examples/attention`, held-out loss | 0.145, 0.142, 0.157 | 0.155, 0.154, 0.162; without buckets 0.139, 0.140, 0.151 | 0.160, 0.157, 0.160 |
