# One probe instead of the inspection of user code

## Problem

Release 0.3.1 promised exact results for any Python in a pass, and kept that promise by inspection. It walked closures and globals,
extrapolated every variable, replaced the clocks of `time`, redirected `open` to snapshots, and guessed from file times which modules
of the caller were edited. Each counterexample added a case, and 78, 168, 345, 399, 456 and 458 stayed open.

## Decision

A pass may depend on its inputs, its `state_dict` and its seed. A probe fixes these and compares fingerprints of the results.

| Comparison | Finds |
|---|---|
| At start: a build that has made passes, with a new one | Counters that act at once, values shared between stages, caches that outlast an evaluation, unseeded factories |
| After each build: with the job record | An edited file, link or environment |
| Within 1% of a worker's processor time: with its first probe | Counters, clocks and files, once they act |
| Before each version load: a checksum of the parameters | Any write by `forward` |

One child process validates a job and then evaluates it, so the caller imports neither PyTorch nor the user's modules.

## Margins

Each model was validated and trained for five steps with a probe before every pass but the first. All repeated probes, and all comparisons at start, had
a distance of exactly 0. The table has the largest distance of a rebuild from the record, as a share of its tolerance, over all stages and
both modes. The record is from AVX-512 and one thread. "All AVX2" also limits oneDNN and MKL. "Edit" replaces GELU and SiLU by ReLU, and must exceed 1.

| Model | Tolerances | ATen AVX2 | All AVX2 | ATen scalar | 3 threads | Edit |
|---|---|---|---|---|---|---|
| examples/ctc: dropout, BatchNorm | 1e-4 | 0 | 0.002 | 0.003 | 0.002 | 1,909 |
| The same, 12 blocks in one stage | 1e-4 | 0 | 0.002 | 0.002 | 0.003 | 1,422 |
| The same, one stage compiled | 1e-4 | 0 | 0.002 | 0.003 | 0.002 | 1,909 |
| The same, autocast | 0.02 to 0.08 | 0 | 0.017 | 0.17 | 0.000 | 7.9 |
| An 8-block Conformer on augmented audio | 1e-4 | 0.004 | 0.005 | 0.005 | 0.001 | 2,392 |
| wav2vec2, float32 | 1e-4 | 0.008 | 0.018 | 0.008 | 0.021 | 6,697 |
| wav2vec2, autocast | 0.02 to 0.07 | 0.16 | 0.23 | 0.061 | 0.005 | 19 |
| The same, with LayerDrop and SpecAugment | 0.02 to 0.08 | 0.18 | 0.17 | 0.057 | 0.005 | 19 |
| Whisper's encoder, autocast | 0.02 to 0.04 | 0.051 | 0.050 | 0.006 | 0.000 | 3.0 |
| The same, with LoRA | 0.02 to 0.03 | 0.074 | 0.10 | 0.011 | 0.000 | 14 |
| Whisper with its decoder and SpecAugment | 1e-4 | 0.004 | 0.005 | 0.007 | 0.000 | 2,424 |
| The same, with dropout and LayerDrop | 1e-4 | 0.005 | 0.006 | 0.004 | 0.000 | 2,424 |

In bfloat16 the edit stayed below the tolerance in some stages, down to 0.23 of it. No GPU was used. The probes add 0.5 to 1.5 kB to the job record.

With a probe before every pass, the losses and weights of examples/ctc, examples/dense_pytorch, the Conformer, wav2vec2 and Whisper equal those of 3c89303
bit for bit after 2 to 12 steps in one process, under `backprop` and under the synthetic rule of that release.

## Time to the first step

Seconds from the start of `kinetic train` until every stage has made a step, and in brackets the processor seconds of all its processes. Each row is one adjacent pair of runs, on
three cores of a machine with a load of 90 to 140 on 32 cores. The new code also has a new learning rule and new data checks, whose shares were not separated.

| Model | New code | 3c89303 | New |
|---|---|---|---|
| examples/ctc | First version | 11.8 (14) | 11.9 (15) |
| | With shared imports | 11.2 (14) | 10.9 (13) |
| wav2vec2, 7 stages | First version | 32.9 (64) | 40.4 (85) |
| | With shared imports | 40.4 (80) | 41.2 (81) |
| Whisper, 5 stages | First version | 68.3 (106) | 73.3 (133) |
| | With shared imports | Not run | 90.8 (130) |
| | And the first periodic probe after the first step | 82.7 (116) | 86.9 (121) |

The release's own times vary by 20%, so the last pairs show neither a gain nor a loss. The calling process takes 81 MB instead of 420 to 1,900.
"Shared imports" means that the supervisor imports SymPy and PyTorch's compiler before it forks the workers.
Not tried: starting the supervisor during the validation, and taking the footprints that `train` prints from the dry run instead of one more build for each stage.

## What failed or was dropped

- **A fixed tolerance of 0.02 for bfloat16.** wav2vec2 came to 0.0086 between AVX2 and AVX-512. Each stage is therefore probed once more with noise on its inputs,
  and its tolerance is at least a multiple of that distance. With 5 times it the worst share was 0.35, and with 10 times 0.23.
- **Comparing rebuilds only in evaluation mode.** It missed what people edit in a configuration file: a dropout rate, label smoothing and the learning rate.
  The record now has training mode and the loss too, and the floats of the optimizer's groups. It has no gradients, which a ReLU makes discontinuous.
- **Only observing.** With two replicas, a layer that enables a gain after 1,000 of a job's 1,600 passes never does so in either. The job exited 0 with another model, where
  0.3.1 had refused it. So one extrapolation stays, for the integers and lists that are a layer's own attributes.
- **Drawing frozen parameters and buffers too** was rejected without a trial: a layer that caches a function of frozen weights would keep the drawn values. As a result, builds
  cannot be compared once `model.initial_weights` is gone.
- **Taking an exception in a rebuild's probe for a mismatch** hid the user's own error behind advice to restore a file.
- **Storing the dry run's integer inputs** would have put training tokens into every checkpoint's manifest. Only vectors such as lengths and one batch's class labels are stored,
  and of the others the two extremes and a bit for each position.
- **A snapshot of every module outside `site-packages`.** With libraries from a `.pth` file or `PYTHONPATH`, that included PyTorch. Digesting it took 36 of the 45 s of a profiled validation.
  A directory with `*.dist-info` now counts as a library.
- **Killing the evaluator to cancel it** would make the final evaluation import PyTorch again, so cancellation is a message that it polls between batches.

A cache that outlasts an evaluation is now refused. 0.3.1 built a model for each evaluation and so scored it correctly, although plain PyTorch does not.

## Without the initial weights

The probe keeps a stage's buffers and frozen parameters, so builds were not compared once `model.initial_weights` was gone (bug 535).

| Option | Result |
|---|---|
| Probe with the saved version's values | Rejected: training changes a batch norm's statistics, and an evaluator is built before it has a version. |
| Draw those values too | Rejected: a layer may cache what it derives from frozen values, and would then train with the drawn ones. |
| **Also record a build without the file, and compare a separate such build** | Chosen. It costs one more build in the validation of such a job, and one in each process that lacks the file. |

That left out cached factories, and those whose buffers or frozen parameters differ between calls. The separate build is discarded, so
its caches do not matter, and it now gets drawn buffers and frozen parameters through `load_state_dict`. A cached factory has only one
build. That first makes a pass in each mode with the job's values, which fills its caches, and then gets the drawn ones.
A child process would isolate it better, but a fork cannot use CUDA, and a new process costs an import of PyTorch for each stage.

## Reduced precision

The tolerances of 0.02 to 0.08 hid small edits of a stage under autocast (bug 535). A pass that returns a float of under 32 bits, or
runs on a GPU, is now repeated under a dispatch mode that turns such casts into float32 and computes products in float64.

| Option | Result |
|---|---|
| Disable autocast | Rejected: it misses explicit casts. |
| Disable TF32 by PyTorch's flags | Rejected: they are global, and the older and the newer interface raise when they are mixed. |
| Only the float32 pass | Rejected: it would fill a layer's caches with float32 tensors, and has no fallback for a kernel that needs half precision. |
| **Both passes, the stage's own precision first** | Chosen. The second takes 1 to 3 times as long as the first, 0.03 to 0.7 s a stage. |

All models ran under autocast, with their own and with drawn fixed tensors. Every tolerance was 1e-4, and the cells are shares of it.
"Edit" multiplies the outputs by 1.001, and is the lowest of all stages and modes. No GPU was used.

| Model | All AVX2 | ATen scalar | 3 threads | Edit |
|---|---|---|---|---|
| examples/ctc | 0.003 | 0.001 | 0.002 | 10 |
| wav2vec2, three of its stages | 0.010 | 0.009 | 0.013 | 10 |
| Whisper: two encoder layers and the decoder | 0.010 | 0.012 | 0.000 | 10 |
| An LSTM and a Transformer layer | PyTorch has no such LSTM kernel | 0.001 | 0.000 | 17 |

## The checks of release 0.4.0

| When | Compared | After a mismatch |
|---|---|---|
| At start and at each resume | Outputs, loss and gradients of a new build, with those of one that has made other passes, and with the counters among its layers' attributes advanced to the job's end | The job is refused. |
| After each later build | Outputs and loss, and the floats in the optimizer's groups, with the job record. Evaluators compare only evaluation mode. | That machine's workers exit with the cause. On one machine, that ends the job. |
| Within 1% of a worker's time, so about every 100 passes | Outputs, loss and gradients, with that worker's first probe | The job stops. The steps since the previous probe stay saved. |
| Before each load of a weight version | A checksum of the parameters | The job stops. |

Between builds the tolerance is 0.0001 of the norm, or higher for a stage that amplifies rounding errors. A stage that uses bfloat16, float16
or a GPU repeats that probe in full precision. Within a process the tolerance is 0.0001 on a CPU and 0.02 on a GPU. A pass that draws random
numbers is compared only on the same model of processor or GPU. A warning names a stage that fails on drawn values or in full precision.
`Pipeline(verify_passes=False)` disables all but the checksum.

A job with `model.initial_weights`, or whose factory returns other buffers or frozen parameters each time, also records probes with those drawn.
A worker or an evaluator that lacks the recorded values compares these, which takes one more build unless the factory caches its modules.

A probe calls `forward` and the loss, so a counter or a log in them sees a few more calls. It never compiles.

An evaluator builds the model once. Each evaluation calls `load_state_dict`, makes one training pass, loads the state again and calls `eval()`.
