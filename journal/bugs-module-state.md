# Bugs: buffers and other state of modules

**Common cause.** A pass changed state that was not saved, or that replicas could not merge. The [behavioural
probe](behavioural-probe.md) has replaced the searches for such state. Each entry describes the code at the time of its fix.

## 7: A resume accepted a model that had lost a layer

**Found by** the model-run `operator` check.

**Symptom.** After an edit of the factory, the run exited 0 and `final` lacked the removed block.

**Cause.** A resume compared only settings, and a leader ignored surplus saved tensors.

**Fix.** A resume, a restore and a joining machine compare the stages' signatures, including heads and optimizer
classes. A restore also loads each stage once before any worker starts. A leader refuses a version with weights that it
would discard. A run of 0.3.0 has no signatures, so it is compared by parameter counts, and a change that keeps them is
refused only by the leader. Its new signatures stay unverified [until it has saved](bugs-training-data.md), because enforcing them would refuse the undoing of such
a change.

**Cost.** A restore builds the model and reads the checkpoint once more. A run of 0.3.0 needs `--from` to freeze or
unfreeze layers.

## 17: A head's buffers were not saved

**Found by** the model-run `known` check.

**Symptom.** No file of a checkpoint held a custom head's running mean.

**Cause.** `Head` knew only its trainable parameters.

**Fix.** A head's buffers and frozen parameters take the same path as a stage's, under `predictor/`. A state without
them uses the factory's values.

**Cost.** More tensors in `predictor.safetensors`, and a new format of the weights' trailer.

## 30: One machine with another processor failed the job

**Found by** the model-run `review` check.

**Symptom.** A replica with AVX2 kernels joined a leader with AVX-512, and the job failed over a table of rotary
frequencies.

**Cause.** Replicas compared a hash of the exact bytes of their buffers and frozen parameters.

**Fix.** They compare four random projections of each float tensor, to 1e-5 of a parameter's norm and 1e-3 of a
buffer's. Integer tensors are still exact. Sending the leader's values instead would have put a frozen encoder into
every weight version.

**Cost.** 40 bytes for each such tensor in each weight version. Differences below the tolerances are accepted.

## 61: An assigned integer buffer grew exponentially

**Found by** the model-run `known` check.

**Symptom.** A flag that `forward` sets to 1 ended at -282,475,248.

**Cause.** All passes of a step started from the same value, and the leader added all their increments.

**Fix.** A stage's only replica starts each pass from the previous pass's result and sends the difference, so the sum is
PyTorch's value for any update. It returns to the leader's values when the leader changes. With several replicas,
`buffer_rules.py` measures each buffer's rule by repeating passes from other values, at start or when the buffer first
changes; see [bug 159](bugs-buffers-and-flow.md) for one that fits no rule. Rules alone were rejected, because a queue pointer has none.

**Cost.** A new format of the update sums' trailer. A stash keeps its pass's starting buffers, which count towards
`buffer_bytes`. With several replicas, a stage with changing buffers makes at least 18 more forward passes at start.

## 64: A block under reentrant checkpointing never trained

**Found by** the model-run `known` check.

**Symptom.** Behind a frozen front end, the block kept its initial weights, with exit 0.

**Cause.** Its parameters are not in the outer graph, so `autograd.grad` skipped the node that would have raised.

**Fix.** The dry run requests the gradient of every leaf, so each node runs, and refuses a parameter that a nested
backward pass reaches. The docs already required `use_reentrant=False`.

**Cost.** Such a job is refused at start.

## 65: A backward pass used a later microbatch's state

**Found by** the model-run `recipes` check.

**Symptom.** A refilled dropout mask, and an attribute that a checkpointed block reads, gave wrong gradients.

**Cause.** A stage keeps several graphs of one module, and saved-tensor hooks turn off autograd's version check.

**Fix.** A stash compares its tensors' versions, and repeats the forward pass if one has changed. A stage keeps no graph
if it uses checkpointing, or if the dry run's gradient changes when another batch runs between its passes.

**Cost.** One more forward pass for each batch of such a stage, and two more passes of each stage at start.

## 66: float16 gradients underflowed or overflowed

**Found by** the model-run `recipes` check.

**Symptom.** One model learned far less than with a `GradScaler`, and another failed at microbatch 0.

**Cause.** The loss's denominator served as a fixed loss scale.

**Fix.** Each stage and head has a dynamic scale (`loss_scale.py`), and repeats a backward pass that overflows.
Gradients cross boundaries unscaled, and never as float16.

**Cost.** A finiteness check for each backward pass, and repeated passes while the scale falls. The scale is not saved:
a process's first backward pass raises it until nothing more underflows, in at least one more pass
(`tests/unit/test_pytorch_loss_scale.py`).

## 72: `load_state_dict` hooks never ran

**Found by** the model-run `reports` check.

**Symptom.** Kinetic reported a loss of 0.140 for a checkpoint that had 2.224 in plain PyTorch.

**Cause.** Tensors were loaded with `copy_`.

**Fix.** Initial weights and evaluation go through `load_state_dict`. A worker also calls it on its stage if the first
weights that it gets have other buffers or frozen parameters than its factory's.

## 73: Evaluation used a layer's cache of the initial weights

**Found by** the model-run `recipes` check.

**Symptom.** Every held-out score of a run used the untrained filter bank.

**Cause.** All evaluations shared one module, which never made a training pass.

**Fix.** Each evaluation builds a new model. Rebuilding only after a detected change was rejected, because a cache may
be anywhere.

**Cost.** One call of the factory for each evaluation.

## 75: A float moving average advanced once a step

**Found by** the model-run `known` check.

**Symptom.** A running mean reached 0.096 where BatchNorm's, and plain PyTorch's, reached 0.55.

**Cause.** The leader took the mean of the step's passes.

**Fix.** See [bug 61](bugs-module-state.md). With several replicas, the measured decay is compounded over the
step's passes.

expected three halvings from six passes, and now expects six.

**Cost.** As for bug 61. A momentum that was tuned for the old rule now acts `microbatches_per_step` times as often.

## 78: State in a list's length was accepted

**Found by** the model-run `known` check.

**Symptom.** With two replicas, a gain that starts after 1,000 entries of a list was never used.

**Cause.** The search for unsaved state tracked only numbers and arrays.

**Fix.** It also tracks the lengths of collections, and extends those that grow. For a clock or a file, `external_state.py`
repeats a pass with a time that is a year later, and with extrapolated copies of the files that a pass rewrites or extends,
also through a handle that the layer keeps open. It moves a read-only file that each pass advances to its last position in the job,
counted in lines if `next` has disabled `tell`.
Refusing every pass that reads a file that it writes was rejected, because a CSV log does so to write its header.

**Still open.** No check at start can tell a file that another process will change from a constant one: both give the same passes.
Refusing every read would refuse a layer that loads noise samples. Nor does the check find a file that only a descriptor, native code or a
`csv.reader` refers to. Moving every descriptor of the process would also move those of the data and of the caller's other threads.

**Test.** `tests/unit/test_pytorch_derived_state.py`; a file that another process writes, a descriptor and a `csv.reader` are
expected failures.

**Cost.** Such a job is refused at start. The dry run makes at least two more passes.

## 87: A model that ends in an activation could not train

**Found by** the model-run `recipes` check.

**Symptom.** A sigmoid with `BCELoss` was refused, and a softplus failed with a NaN.

**Cause.** The built-in head passed unbounded values to the user's loss.

**Fix.** The dry run selects an activation for the head (`head_activation.py`): a softmax or its logarithm if the
model's outputs are normalized, and otherwise the widest range on which the loss and its gradient are finite.

**Cost.** A few more calls of the loss at start.

## 92: An attention bias with -inf failed as non-finite

**Found by** the model-run `recipes` check.

**Symptom.** The job failed at stage 0 with -inf, and at stage 1 with the lowest float32.

**Cause.** Every differentiable output had to be finite, and bfloat16 rounds the lowest float32 to -inf.

**Fix.** Outputs after the first may hold -inf, finite values stay finite in transit, and the head clamps these inputs.

**Cost.** A few element-wise operations on each such output.

## 93: A TorchScript stage with a buffer crashed

**Found by** the model-run `recipes` check.

**Symptom.** The worker raised "get_submodule is not supported on ScriptModules".

**Cause.** `FixedState` called `get_submodule`.

**Fix.** It looks the owner up in `named_modules`.

## 94: A stored weight penalty crashed

**Found by** the model-run `recipes` check.

**Symptom.** Stage 0 raised `AttributeError` when its head called the loss.

**Cause.** A stored tensor was detected only if its graph reached the last stage's input.

**Fix.** It is also detected by any graph node that predates the loss's call, and by a loss that refers to a layer of
the last stage.

**Cost.** One pass through the whole model when a worker of such a job starts.

## 95: An early microbatch of one clip made BatchNorm refuse the job

**Found by** the model-run `recipes` check.

**Symptom.** The job was refused with some seeds only.

**Cause.** The dry run lacked the hooks with which workers use the running statistics for one value a channel.

**Fix.** `borrow_module` installs them.

## 98: Ordinary recipes failed on a device

**Found by** the model-run `gpu` check, on a simulated device.

| Symptom | Cause | Fix |
|---|---|---|
| Class weights crashed the job | The loss module was moved once, inside a measurement that restored its CPU buffers | Each call checks its device |
| A loss that is a method of the last stage was refused | Only a loss module was moved | The last stage moves with a loss that refers to it |
| A metric module was refused | It was never moved | It is moved |
| Packed LSTMs were refused | A boundary moved CPU lengths to the device | A tensor without gradient that a stage returns on the CPU stays there |
| A transcript loss got its lengths on the CPU | They were not moved | They are moved |
| `capturable=True` failed at the first step | The optimizer runs on the host | The option is turned off |

**Test.** `tests/unit/test_pytorch_cuda.py`, which needs a GPU, and `test_capturable_optimizer_trains_like_the_plain_one`.

**Cost.** With such a loss method, each stage with a head also has the last stage on its device.

### Related faults, predicted from the source

No GPU was available, so **none of this has run on CUDA**. The first three failed on the simulated device without their fix.

| Fault | Fix |
|---|---|
| A retained graph used other weights after a layer reallocated its own, as `flatten_parameters` does | That pass is recomputed |
| The state check accepted effects under 1% | In float32 its tolerance follows the error of a repeated pass |
| A shed batch sent a vector of zeros | It sends none |
| The seed does not apply to weights created on the GPU | The factory's call seeds every CUDA generator |
| cuDNN refuses a backward pass through an LSTM in evaluation mode | The dry run gives a frozen stage's output no gradient, and the loss's measurement turns off only an LSTM's dropout |
| TF32 exceeds the tolerance of a measured denominator | The tolerance allows for it |
| A device-side assert looks like a GPU fault | Synchronizing reports the assert |

## 147: named tuple

- **Found by:** The model-run clients and connectors check.
- **Symptom:** `label_lengths` was read as `lengths`.
- **Cause:** Names were ignored.
- **Fix:** Names that contradict their positions decide.
- **Cost:** None measured.

## 182: A periodic update of a buffer never ran with several replicas

**Found by** a model-run check of recipes against plain PyTorch.

**Symptom.** `if self.step % 10 == 0: self.scale.mul_(0.9)` left 1.0, against PyTorch's 0.28.

**Cause.** All passes of a step read the same value of the counter.

**Fix.** The weights carry the ids that they have applied, and a pass advances the counter by its own id's distance from their count.
A first fix used the pass's index in its step, which repeated and skipped values after a fault and under `delayed`.

**Test.** `periodic_decay` and the two `*_read_each_counter_value_once` tests in `tests/unit/test_pytorch_buffers.py`. Those replace
an expected failure that required the step (0, 1, 3) to read 0, 1 and 2, which no replica can know. They require each microbatch to
read plain PyTorch's value for it. In jobs of 3 x 2 workers with three kills, under `synthetic` and `delayed`, each of 4,000 values was read once.

**Cost.** One small saved tensor, `optimizer/applied_ids`. The first step from a state without it uses the index in the step.

## 183: A moving average that its first batch initializes was refused

**Found by** a model-run check of recipes against plain PyTorch.

**Symptom.** Such a job was refused with two replicas; 0.3.0 trained it.

**Cause.** One rule had to fit the first pass and the later ones.

**Fix.** The first pass may be an assignment. The first step then takes its first microbatch's value.

**Test.** `InitializedAverage` in `tests/unit/test_pytorch_buffers.py`.

## 184: Freezing or unfreezing a layer was refused

**Found by** a model-run check of the operator's tools.

**Symptom.** A resume or `--from` was refused because `predictor/up` had another shape.

**Cause.** The built-in head's size followed the number of trainable parameters.

**Fix.** The job record keeps each head's parameter budget from the first run. A new head was rejected, because the
saved trust belongs to the old one.

**Cost.** A stage that was mostly frozen keeps its small head when it is unfrozen.

## 185: a second worker in a sole replica's slot corrupted buffers

**Found by** an independent, model-run check of the core. The fix of bug 28 made it occur without a fault.

**How it showed.** A spare took a healthy worker's slot for its failure domain, and both trained for up to 60 s. A checkpoint's moving
average was 0.675 instead of 0.652, and a queue's pointer went out of range.

**Cause.** With one replica a stage, each worker updates buffers in sequence, and the leader added both workers' differences.

**Fix.** Such a leader admits no follower. The request makes it check its slot at once, so the evicted one of the two leaves.

**Test.** `test_sole_replica_admits_no_second_one_and_learns_that_its_slot_is_contested`. The case's buffers are now exact.

**Cost.** The stage makes no step during the election.

## 214: An advanced counter skipped a buffer's initialization

**Found by** a model-run attempt to break the fix of [bug 182](bugs-module-state.md).

**Symptom.** With two replicas, a layer that sets a divisor at some value of its counter failed with NaN, or divided by its
epsilon for the rest of that step.

**Cause.** The later passes of that step got the advanced counter, but the divisor from before the step.

**Fix.** When a counter is found, a bisection over its values finds the pass that initializes each buffer on which the first pass
does not depend. Until the weights include that pass, a later one first repeats it with its own batch. So it does for the buffers
that the job's first pass initializes. A pass that still fails is repeated after all passes that its weights lack.

**Test.** The two `test_no_pass_uses_a_buffer_*` tests in `tests/unit/test_pytorch_buffers.py`.

**Cost.** At start, a stage with a counter makes one more pass for each other buffer, and a bisection for each such initialization.
The passes that follow one in its step run twice, and use the statistics of their own batches.

## 217: An assignment in every second pass was lost

**Found by** a model-run attempt to break the fix of [bug 182](bugs-module-state.md).

**Symptom.** With two replicas, `if self.step % 2 == 0: self.mean.copy_(...)` left the buffer at 0.

**Cause.** The step's last pass sent its unchanged value as an assignment, which replaced those of earlier passes.

**Fix.** An unchanged value is sent only if the pass wrote the tensor and every measured pass assigned it.

**Cost.** If a conditional assignment, or one through `.data`, restores exactly the value from the start of the step, an
earlier pass of that step wins.

## 220: A head's frozen copy of a layer needed the `initial_weights` file

**Found by** a model-run attempt to break the fix of bug 31.

**Symptom.** After the file was deleted, a follower's restart failed the job with "frozen parameters differ between
replicas".

**Cause.** The worker loaded only its stage's saved tensors, so `create_head` copied the factory's random layer.

**Fix.** Such a worker also loads the head's saved buffers and frozen parameters. As for a stage, a version lists those
that have ever changed, and the leader always sends them.

**Cost.** One more entry in a version whose head has changed a buffer. Format 3 did not save these tensors.

## 221: A factory without initialization needed the `initial_weights` file

**Found by** a model-run attempt to break the fix of bug 31.

**Symptom.** With `to_empty` in the factory and the file deleted, a restore was refused with "forward modified parameter".

**Cause.** The dry run used the factory's uninitialized values.

**Fix.** Without the file, tensors that look uninitialized (NaN, huge, or an all-zero matrix) and have no saved value get
seeded random values. Unlike loading the checkpoint, this also serves a resume, whose saved versions are on the workers.

**Cost.** One pass over the tensors for each build without the file. An integer buffer with arbitrary contents is not
recognized.

## 224: Freezing a layer of a 0.3.0 checkpoint was refused without a remedy

**Found by** a model-run check of the upgrade steps.

**Symptom.** `--from` failed with "The saved tensor 'optimizer/moments' has shape ...".

**Cause.** 0.3.0 did not record which parameters its optimizer's vectors hold, and the upgrade step omitted that.

**Fix.** The error and the upgrade step say to save one step with the unchanged model first.

**Cost.** That step is still needed.

## 225: BatchNorm without running statistics failed on one frame

**Found by** a model-run reading of the code.

**Symptom.** `BatchNorm1d(track_running_stats=False)` raised on a microbatch or a held-out batch of one frame.

**Cause.** Such a batch is normalized with the running statistics, which this layer lacks.

**Fix.** The layer gets the frame twice, and so returns its bias.

## 226: An override of `load_state_dict` got a format that it did not expect

**Found by** a model-run reading of the code.

**Symptom.** A model whose `load_state_dict` takes another format failed, or was evaluated with other weights. 0.3.0 copied
the tensors and never called that method.

**Cause.** Kinetic now calls it, so that the model can derive state from its tensors.

**Fix.** Unless `state_dict` is overridden too, the override's errors are ignored and PyTorch's own method runs after it.

**Cost.** Such a model is loaded twice, with two temporary copies of its tensors.

## 240: `evaluate` refused a factory without initialization

**Found by** an independent, model-run check of the fix of bug 221.

**Symptom.** With `to_empty` in the factory, 5 of 6 evaluations exited 1 with "forward modified parameter".

**Cause.** The evaluator dropped `model.initial_weights`, and its dry run used the uninitialized values.

**Fix.** For a job with that setting, it replaces such values as a resume does.

**Cost.** One pass over the tensors for each build.

## 241: A periodic assignment or reset ignored the order of a step's microbatches

**Found by** an independent, model-run check of the fix of bug 217.

**Symptom.** With two replicas, a buffer that every second pass assigns ended at 634 instead of 640, and a sum with a periodic
`zero_()` at 47 instead of 40.

**Cause.** An assignment in one of three measured passes counted as an initialization, whose first value wins. A reset counted as an
increment, and sums were combined in their order of arrival.

**Fix.** An assignment that only counters select is no initialization. A pass that takes a sum to 0 or to its initial value is repeated
from another value, and assigns the buffer if its result is the same. The leader combines changes in the order of their microbatches.

**Test.** `odd_sample`, `late_sample` and `window_sum` in `tests/unit/test_pytorch_buffers.py`.

**Cost.** Two more passes at each reset. The leader holds each replica's change until the step ends. The passes after a reset still read
the step's first value, so a maximum that is reset is inexact in that step.

**Open**, with the `xfail` test `test_several_replicas_continue_a_maximum_after_its_reset`. A replica cannot know of another's reset, so the
attempt repeated every pass from the initial maxima, and sent that result. It passed that test, and with the reset at each of ten positions.
It was undone: it triples the forward passes of every model with a running maximum, and breaks one without any reset whose second maximum
is of values that the first one scales (0.499 instead of 0.384).

## 283: A compiled stage with BatchNorm was refused

**Found by** an independent, model-run check of recipes.

**Symptom.** The dry run failed with a `KeyError` inside `torch._dynamo`.

**Cause.** Each of its passes registered BatchNorm hooks under new ids, so the stage was compiled again. The fix of bug 78 took the compiler's
growing caches for the user's state, and replaced them.

**Fix.** The search skips the compiler's objects, and the hooks have a constant id. A replica also no longer sets the momentum to None,
which broke the graph and failed with `fullgraph=True`.

**Cost.** One more hook on each BatchNorm layer.

## 301: Direct calls of a BatchNorm's `forward` kept only the last statistics

**Found by** an independent, model-run check of the fix of bug 283. Bug 312 is the same.

**Symptom.** With two calls of `norm.forward(x)` in a pass, `running_mean` was 4 instead of 2.

**Cause.** A forward hook reduced the momentum from 1 after each call, and a direct call runs no hooks.

**Fix.** The momentum is None again, with which PyTorch averages the calls. For a compiled call, hooks compute the same average from
`num_batches_tracked`, which also counts direct calls.

**Test.** `test_direct_calls_of_a_batch_norms_forward_average_their_statistics` and
`test_a_compiled_pass_averages_direct_and_ordinary_calls_of_one_batch_norm`.

**Cost.** One more hook on each BatchNorm layer. A direct call breaks a compiled graph, as it did before the fix of bug 283.

## 314: Ten calls of a fully compiled block with BatchNorm fail

**Found by** an independent, model-run check of the fix of bug 283.

**Symptom.** The job exits 1 with `FailOnRecompileLimitHit`.

**Cause.** Each call of a pass has another momentum, on which the compiler guards.

**Fix.** A compiled call has a momentum of 1, and a hook averages the statistics in tensors. Release 0.3.0 failed on this model too.

**Cost.** Each compiled call copies the layer's mean and variance.

## 359: a reused model kept its cache of earlier weights

- **Found by** an independent, model-run check of the fix of bug 345.
- **Symptom.** After `hparams.json` was touched, `train` reported a loss of 3.28 instead of 2.64. It was never released.
- **Cause.** The layer cached its filters in evaluation mode, and no training pass renewed them.
- **Fix.** Each evaluation restores the layers' attributes and dictionaries afterwards.
- **Open,** with `xfail` rows of `test_evaluation_after_a_change_of_a_file_uses_no_list_of_earlier_weights`. Once a factory's file has
  changed, a cache outside the layers' attributes, dictionaries and lists that nothing renews stays, as in plain PyTorch. Building a new model whenever the changed files have a snapshot fixed a
  cache in a closure. It was undone, because a snapshot does not cover a directory's listing: a factory that finds its configuration with `glob`
  scored 1.261 instead of 1.107 after that directory was deleted.

## 389: a reverted edit permuted the saved vectors of a run of 0.3.0

- **Found by** an independent, model-run check of upgrades.
- **Symptom.** The first resume had a renamed layer and failed. With the edit reverted, two layers swapped their moments or weights.
- **Cause.** The failed resume stored its tensor order, and the next one applied it to vectors that record no order of their own.
- **Fix.** A resume or restore ignores signatures that no saved version has confirmed. Joining workers still share them.

## 396: frozen positional tables made an untrained model count as trained

- **Found by** an independent, model-run check of the fix of bug 371.
- **Symptom.** A small seeded CTC model stayed on the blank plateau and exited 1.
- **Cause and fix.** The spectra of frozen tables counted. Frozen embeddings, and frozen parameters that are no layer's weight,
  are now left out. Leaving out all frozen parameters would hide a pretrained encoder under adapters.
- **Cost.** None. The test for trained weights remains a heuristic.

## 399: a `forward` that modifies parameters passed the dry run

- **Found by** an independent, model-run check of PyTorch recipes.
- **Symptom.** A mean teacher was never saved again after a resume, and a clamped scale was exported without its clamp.
- **Cause.** Neither write changes a value at the initial weights, and workers did not check.
- **Fix.** Workers compare the parameters before and after a pass, and stop the job with the name and the remedy. A dry run with
  extreme weights was rejected, since a duration predictor would exhaust the memory. `_version` misses writes through `data`.
- **Cost.** The comparisons are spaced to take at most 1% of the time, so a rare write can escape them. Such a job now stops
  in mid-run, although the mean teacher was right until its first restart.
- **Still open:** that rare write. `test_write_between_two_comparisons_stops_the_job_after_a_leader_has_sent_new_values` is an expected failure.

## 411: the Python API failed under `torch.no_grad()`

- **Found by** an independent, model-run check of the clients.
- **Symptom.** `evaluate_checkpoint` refused a job's own loss with StopIteration, as in 0.3.0.
- **Cause and fix.** The dry run inherited the caller's gradient mode. It now leaves `no_grad` and `inference_mode`, as do the building of
  a stage, its forward passes and an evaluation.
- **Cost.** One more context manager in each forward pass.

## 425: a rare write to a frozen parameter escaped the comparison

- **Found by** an independent, model-run check of the fix of bug 399.
- **Symptom.** A target network that was copied once in 100 passes was not saved after `--from`.
- **Cause and fix.** Only single passes were compared. Frozen parameters are now compared with their values before the first pass.

## 437: a new leader's frozen parameter counted as a write

- **Found by** an independent, model-run check of the fix of bug 425.
- **Symptom.** With processors that round a seeded parameter differently, a change of leader failed the job.
- **Cause and fix.** The leader sent its saved values. A replica that gets frozen values now compares only single passes.
- **Cost.** Such a replica can miss a rare write, which is open as a part of bug 399.

## 452: a hook's view was saved as one of an empty parameter

- **Found by** an independent, model-run check of the fix of bug 413.
- **Symptom.** `--from` failed with "setStorage ... out of bounds".
- **Cause and fix.** An empty slice has the first weight's address. Empty parameters are now left out.
