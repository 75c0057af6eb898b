# Bugs: losses, metrics and the layout of targets

**Common cause.** Kinetic inferred from shapes what a target, a length or a denominator meant. [Losses of the
batch](batch-losses.md) need no inference, and ambiguous layouts are now refused. Each entry describes the code at the time of its
fix.

## 68: frame targets

- **Found by:** The model-run `connectors` check.
- **Symptom:** Targets of shape (clips, time) were broadcast.
- **Cause:** They were taken for one vector a clip.
- **Fix:** Targets that follow the time axis in every probe get a last axis.
- **Cost:** Such earlier runs have another model shape and cannot resume.

## 74: Error rates were wrong with a start token or one-character words

**Found by** the model-run `recipes` and `reports` checks.

**Symptom.** `error_rate` was near 1 at a loss near 0, and `word_error_rate` was 90% instead of 38%.

**Cause.** A shift of the token ids was guessed from the first token, and the token unit from the tokens' lengths.

**Fix.** The reference is the targets of the CTC call. Words need one shift that fits every clip of the batch, and are
not reported otherwise. `prepare` records `token_unit` in `metadata.json`. Without that record, a vocabulary of digits
counts as words.

**Cost.** A new optional field in `metadata.json`. Other one-character words in earlier shards or a factory's corpus
need `decode_tokens`.

## 77: A rare mask got the wrong denominator

**Found by** the model-run `known` check.

**Symptom.** A mean over the clips that are not silent was weighted by all clips.

**Cause.** Joining a batch to the reference rows adds padding. A loss that reads it failed the measurement, which then
fell back to the expected count.

**Fix.** The measurement is repeated with both parts padded alike.

**Cost.** Up to two more calls of such a loss for each microbatch.

## 79: channel first

- **Found by:** The model-run `known` check.
- **Symptom:** Bands were read as time.
- **Cause:** Detection ignored the labels.
- **Fix:** A new job whose labels fit only the last axis must set `data.time_axis`.
- **Cost:** Not checked without `verify_values`.

## 80: clips of one length

- **Found by:** The model-run `connectors` check.
- **Symptom:** With 16 probed clips of one length, a microbatch had 1,000 clips instead of 1,000 frames.
- **Cause:** Equal probes were taken for examples without a time axis.
- **Fix:** Examples that can have a time axis are all measured, and any other length makes them clips.
  `data.mapping_version` keeps the microbatches of earlier runs.
- **Still open:** Examples that all have one shape and one label count as one frame each. Nothing in the data tells cropped
  clips from images or context windows, and counting their first axis would shrink the microbatches of such jobs to one or a
  few examples. `Corpus.lengths` settles it. That count was tried: the default microbatch of 28 x 28 images fell from 64
  to 2. The same arrays can be 28 frames of 28 bands, so no rule on the data is right for both.
- **Cost:** One measuring pass for such a corpus.

## 88: Mostly full-length clips failed in mid-run

**Found by** the model-run `recipes` check.

**Symptom.** The job failed at its first shorter microbatch, and again at each resume.

**Cause.** The dry run's microbatches had one length, so the head took the time axis for a constant one, and raised when
it changed.

**Fix.** After the dry run, the head resamples a frame of another shape, as it does for a stage's other outputs. A
longer search for another length would have changed the heads of existing runs, which could then not resume.

**Cost.** Such a head still treats the channels as frames, as it does for clips of one length. True gradients are not
affected.

## 89: label dtype

- **Found by:** The model-run `connectors` check.
- **Symptom:** Valid examples failed a running job.
- **Cause:** Each microbatch's dtype selected the task.
- **Fix:** The task is decided once, and labels are converted to it.
- **Cost:** None measured.

## 97: strided class zero

- **Found by:** The model-run `connectors` check.
- **Symptom:** Frame classes at another rate were refused if they included 0.
- **Cause:** The data set took all integer labels with their own lengths for CTC transcripts.
- **Fix:** The model's loss decides, and the job records it as `data.has_blank`. A collate function that pads with 0 must
  return `label_lengths`, and the error says so.
- **Cost:** The labels of transcript shards are scanned twice at start.

## 136: A loss of padded clips got transposed targets

**Found by** an independent, model-run check of recipes.

**Symptom.** Mono waveforms were broadcast against their targets, and the model learned silence.

**Cause.** A `Batch` has time-major targets, but the loss got the model's channel-first outputs.

**Fix.** The targets are transposed back if the features and the outputs are channel-first.

**Cost.** A loss that transposed the targets itself must stop doing so.

## 137: Square channel-first patches were trained on transposed targets

**Found by** an independent, model-run check of recipes.

**Symptom.** With as many bands as frames, the exported model's loss was 0.95 instead of 0.010.

**Cause.** The first output axis of the right size was taken for time.

**Fix.** Among axes of equal size, time is the last one if it is last in the features. A time-major output with as many
clips as frames is still ambiguous.

## 140: Accuracy counted the labels that the loss ignores

**Found by** an independent, model-run check of recipes.

**Symptom.** With `ignore_index=0`, accuracy was 0.584 instead of 1.0.

**Cause.** Only -100 was left out.

**Fix.** The loss's `ignore_index`, and classes with a measured weight of 0, are left out too.

## 141: The first stage got no lengths under another parameter name

**Found by** an independent, model-run check of recipes.

**Symptom.** A stage with `input_lengths=None` read padding, and accuracy was 0.46 instead of 1.0.

**Cause.** For clips with one label, the lengths are an extra input, which went only to a parameter named `lengths`.

**Fix.** They also go to the first stage's second parameter if it is required, or if it defaults to `None` and its name
contains `len`. Passing them always would break stages such as `nn.LSTM`, whose second parameter is something else.

## 142: Clips with one label and outputs for each frame were refused

**Found by** an independent, model-run check of recipes.

**Symptom.** The job was refused unless the corpus had a collate function.

**Cause.** Such examples counted as clips only for outputs of rank 2.

**Fix.** With a built-in loss they also do for rank 3.

## 148: one clip selects ctc

- **Found by:** The model-run clients and connectors check.
- **Symptom:** One short label list selected CTC.
- **Cause:** Any probe decided.
- **Fix:** Most probes decide, and other examples are invalid.
- **Cost:** None measured.

## 170: A user's loss broadcast its targets

**Found by** a model-run review of the fix of bug 68.

**Symptom.** With outputs of shape (rows,), a loss or a metric compared every output with every target.

**Cause.** A batch gives single float targets an axis of size 1, whether or not the data had it.

**Fix.** The dry run calls each function under a guard against that broadcast, and removes the axis for a function that
works only without it (`target_axis.py`).

**Cost.** Up to two more calls of the checks at start. The guard sees no arithmetic in NumPy; such a metric gets the
shape that the loss gets.

## 171: `attention_mask` got the lengths

**Found by** a model-run review of the source.

**Symptom.** A first stage with `forward(features, attention_mask=None)` got the lengths as its mask, even if the batch
had a mask.

**Cause.** The lengths were always the second positional argument.

**Fix.** A second parameter that names an extra input gets that input. `attention_mask` is otherwise made from the
lengths, and another mask keeps its default of `None`.

## 198: one float label

- **Found by:** A model-run tester of the recipes and data fixes.
- **Symptom:** One NaN or `2.0` among class labels made the job a regression with one output, also after the repair.
- **Cause:** Since bug 89, any float label decided.
- **Fix:** Mixed labels are targets only if one cannot be a class, or most are floats. Otherwise whole floats are classes,
  and a NaN is an invalid example.

## 212: A quantile loss broadcast its targets

**Found by** a model-run attempt to break the fix of [bug 170](bugs-losses-and-targets.md).

**Symptom.** With `targets.unsqueeze(-1) - outputs` and three outputs, the model learned constants and the job exited 0.

**Cause.** The guard required all other axes to be equal, and missed (rows, 1, 1) against (rows, 3).

**Fix.** It reports any two operands that start with the same rows, if an axis of size 1 misaligns them.

## 223: A parameter whose name contains "len" got the lengths

**Found by** a model-run attempt to break the fix of bug 171.

**Symptom.** `forward(features, valence)` got the clips' lengths instead of the extra input `valence`: accuracy 0.53
against 1.0.

**Cause.** The substring was tested before the extra inputs.

**Fix.** An extra input of that name comes first, and "len", "lens" or "length(s)" must end a word.

## 242: channel-first clips with more bands than frames

- **Found by:** An independent, model-run attempt to break earlier fixes.
- **Symptom:** Clips of shape (128, 100) with 100 frame targets got `lengths` of 128.
- **Cause:** The check of bug 79 required fewer bands than frames.
- **Fix:** That condition remains only for CTC transcripts, whose padded length may equal the band count. Other jobs are
  asked for `data.time_axis`.
- **Cost:** Time-first clips of one shape with as many strided labels as bands must set `data.time_axis = 1`.

## 264: a converged model with a weighted loss was stopped as diverged

- **Found by** an independent, model-run check of the fix of bug 227.
- **Symptom.** Further training with `45 * l1_loss` failed halfway, although it would have ended below its start.
- **Cause.** The loss scale came from the targets alone, whatever the unit of the user's loss.
- **Fix.** The dry run calls that loss on a constant prediction: the targets' median, or uniform scores for classes and CTC.
  The result can only raise the scale.
- **Cost.** One more call of the loss for each batch of the dry run.

## 269: Extra inputs that only some batches have failed or were dropped

**Found by** an independent, model-run check of recipes.

**Symptom.** Under mixup, evaluation or training failed with `KeyError: 'other_labels'`. The test showed a silent relative: an input that
the first microbatch lacked never reached a stage or the loss.

**Cause.** The names of the first microbatch were taken for those of every batch.

**Fix.** Every parameter name that a stage or the loss could take is forwarded. The denominator is measured with the inputs that a batch
shares with the reference rows. If further ones change the weights of its rows, the job stops and asks for `count_labels`.

**Cost.** More calls of the loss for a batch with such further inputs.

## 279: one float for each frame was refused for clips of one shape

- **Found by:** A model-run check of the data leads.
- **Symptom:** The built-in loss refused outputs of shape (clips, 1, time) or (clips, time, 1) for targets of shape (clips,
  time).
- **Cause:** Without lengths, such targets are one vector for each clip.
- **Fix:** That loss drops the axis of size 1. The mean is the same for both readings.

## 280: the lengths replaced an input that is no array

- **Found by:** A model-run check of the data leads.
- **Symptom:** `forward(features, speakers)` trained, with a warning, although the batch's `speakers` were strings.
- **Cause:** The key was dropped, and a required second parameter gets the lengths.
- **Fix:** The job is refused at start, with the key's name.

## 310: a converged model with a weighted quantile loss was stopped as diverged

- **Found by** an independent, model-run check of the fix of bug 264.
- **Symptom.** The job failed at under 1% of a constant prediction's loss.
- **Cause.** No constant prediction was measured for outputs of another size than their targets.
- **Fix.** Outputs of zero are scored against the targets minus their median.

## 315: a sound joint CTC and attention model exited 1

- **Found by** an independent, model-run check of the fix of bug 48.
- **Symptom.** Its decoder was right on every sentence, but its CTC branch still emitted blanks. It was never released.
- **Cause.** Any single CTC call was taken for the model's output.
- **Fix.** The loss is called again with CTC set to 0, and the transcripts count only if nothing remains.
- **Cost.** A CTC loss with any other term, even a regularizer, had no test for blanks, until [bug 48](bugs-learning.md) added one.

## 400: a separation loss got the source count as its lengths

- **Found by:** An independent, model-run check of recipes.
- **Symptom:** With a mixture (time,) and its sources (2, time), a loss that masks by `lengths` used 2 samples of each clip. The
  job ended at 0.109 instead of 0.00014.
- **Cause:** The sources were taken for 2 frames of targets at another frame rate.
- **Fix:** If the features are waveforms and the targets' last axis is as long as they are, a loss or a metric with a `lengths`
  parameter gets the waveforms' lengths, and so does that loss's `count_labels`. Transposing the targets in the data was
  rejected: it would change the digests of earlier runs, and the rows that a loss without `lengths` gets.
  Crops of shape (channels, time) without lengths had the same result, and their time axis is ambiguous. The start now refuses
  them, and names `data.time_axis`, if the loss's gradient shows that `lengths` masks the last axis. Waveforms of different
  lengths with such sources are still refused unless the mixture has the shape (1, time). Counting them as channel-first
  trained a linear separation, but caused bug 460 and was undone.
- **Failed attempt:** Padding only the targets' last axis. Both losses then failed at the start, because the sources still counted as frames.
- **Cost:** Up to two more calls of such a loss at the start.

## 401: a metric in NumPy or with `&` broadcast its targets

- **Found by:** An independent, model-run check of recipes.
- **Symptom:** A mean absolute error was 0.805 instead of 0.155, and a recall 54.4.
- **Cause:** The guard that selects the targets' shape saw only PyTorch's arithmetic and comparisons, and nothing if the first
  microbatch had one row.
- **Fix:** It also sees the logical operators. For any library, the metric is first called on 11 rows with their targets in two
  orders. A result that broadcasts does not depend on the order, so the shape with which it does is preferred.
- **Cost:** With one float target a row, a start calls each metric 2 to 36 more times.

## 402: clips of one length with one float for each frame were refused

- **Found by:** An independent, model-run check of recipes.
- **Symptom:** With a first stage that takes `lengths`, the loss got targets of shape (frames, time), and raised.
- **Cause:** The targets counted as one vector for each clip, and were repeated for each frame. The data cannot tell the two apart.
- **Fix:** The model decides. The start runs it on a batch that is cropped to half its frames. If the output's shape changes,
  each float belongs to a frame, and padding does not count. Otherwise the loss gets each example's whole output and targets,
  as in PyTorch.
- **Cost:** One more pass at the start of such a job. Its clips still count as one frame each (bug 80).

## 402: a per-channel observer failed without its cause

- **Found by** an independent, model-run check of PyTorch recipes.
- **Symptom.** PyTorch's default quantization-aware training failed with "Trying to resize storage that is not resizable".
- **Cause and fix.** A pass's buffers used NumPy's memory. They now have their own, so the job fails on the changed shape, which no saved
  buffer may have, and names the remedy: call the layer once in the factory.

## 404: a run of 0.3.0 with frame targets and no lengths was refused

- **Found by:** An independent, model-run check of upgrades.
- **Symptom:** With float targets of shape (clips, time) and a collate function that returns no lengths, a resume, `--from` and
  `evaluate` failed as other data. Release 0.3.0 had trained it correctly.
- **Cause:** The fix of bug 68 added an axis to those targets, and the digests cover shapes.
- **Fix:** An earlier run keeps such targets as they are.
- **Test:** `tests/unit/test_factory_labels.py`. On real processes, the resumed run ends at 0.0393, as it does with 0.3.0.

## 409: a loss that truncates its last axis compared one output with all targets

- **Found by:** An independent, model-run check of recipes.
- **Symptom:** With `n = min(outputs.shape[-1], labels.shape[-1])`, the model ended at an L1 error of 0.81 instead of 0.079.
- **Cause:** The targets had their axis of size 1, so `n` was 1. The guard does not take (rows, 1) against (1,) for a broadcast.
- **Fix:** The loss gets the test of bug 401. If it depends on the targets' order only without that axis, the axis is removed.
  Always preferring the data's own shape was rejected: a pairwise loss with `labels - labels.T` relies on the documented axis.
- **Cost:** With one float target a row, a start calls the loss 2 to 36 more times.

## 433: a NumPy metric broadcast within each clip

- **Found by:** An independent, model-run check of recipes.
- **Symptom:** A loop over clips reported 0.63 instead of 0.237.
- **Cause:** The test of bug 401 moved targets between clips, which also changes a result that broadcasts within a clip.
- **Fix:** For padded clips, it first rotates each clip's frames within its length. Rolling the whole time axis would move
  padding into the clip, and change either result.
- **Cost:** Up to 36 more calls at the start of a loss or a metric that has `lengths` and one float a frame.

## 434: a loss truncated each clip to one output

- **Found by:** An independent, model-run check of recipes.
- **Symptom:** The model ended at an L1 error of 0.54. It now ends at 0.0029.
- **Cause:** Each clip's targets had the shape (time, 1), which passed the test of their order as in bug 433.
- **Fix:** That of bug 433.
- **Cost:** That of bug 433.

## 435: a model of one length was trained on padding

- **Found by:** An independent, model-run check of recipes.
- **Symptom:** With position embeddings and targets padded with -100, the L1 error was 0.40. It is now 0.087.
- **Cause:** The fix of bug 402 took the targets for one vector a clip if its cropped pass raised.
- **Fix:** They then count as one value a frame. If probed targets vary after a clip's end, they may be either, so the start
  refuses them and names a remedy for each meaning.
- **Cost:** If a model takes `lengths` and accepts only one length, its one target vector a clip must have another size than
  that length.

## 436: whole held-out clips failed beside fixed training crops

- **Found by:** An independent, model-run check of recipes.
- **Symptom:** The job trained to its end, and no evaluation succeeded.
- **Cause:** The crops' targets count as vectors, whose size cannot differ within a batch.
- **Fix:** If that size differs among probed held-out examples, each is evaluated alone. Padding them was rejected: a model
  without `lengths` would be scored on the padding. Changing the kind of the training targets would change the microbatches
  of earlier runs.
- **Cost:** Such a split is evaluated without batching. One whose probes all have one size still fails with the error if
  another example differs.

## 438: a metric or a scaled mask used the channel count as lengths

- **Found by:** An independent, model-run check of recipes.
- **Symptom:** With crops of shape (1, time), a metric was 0.0008 instead of 0.0036, and a loss that masks by `2 * lengths`
  used 2 samples a clip.
- **Cause:** The check of bug 400 covered only the loss, and only a mask that ends at `lengths`.
- **Fix:** It changes the second half of the targets' last axis, for the loss and each metric. If a result ignores that with
  the batch's lengths, but not with that axis's size, the start refuses the job and names `data.time_axis`.
- **Cost:** Up to four calls of each such function at the start.

## 444: a library in `PYTHONPATH` failed the start

- **Found by** a model-run repetition of the wav2vec2 example.
- **Symptom.** With `transformers` from `pip install --target`, `train` raised the `ImportError` of an unused dependency.
- **Cause and fix.** The search for layers called `hasattr` on a placeholder class. It now runs no code of the class.

## 459: a NumPy metric of pooled frames broadcast its targets

- **Found by** an independent, model-run check of the fix of bug 433.
- **Symptom.** It reported 1.04 instead of 0.07.
- **Cause and fix.** The first shape that passed the rotation of frames was taken. One that also passes that of clips is now preferred.
- **Cost.** A few more calls of such a metric at the start.

## 460: a separation loss got rows instead of (clips, sources, time)

- **Found by** an independent, model-run check of the fix of bug 400.
- **Symptom.** A loss that sums over the last axis summed over the sources, and the job exited 0 at 4e6 instead of 1.8.
- **Cause and fix.** Waveforms of different lengths had been made channel-first. That is undone, also without a collate function,
  because a refusal is better than this result.
- **Cost.** That part of bug 400 stays open.

## 466: a pooled NumPy metric that uses `lengths` broadcasts its targets (open)

- **Found by** an independent, model-run check of the fix of bug 459.
- **Symptom.** It reported 1.03 instead of 0.11.
- **Cause.** Rotating the clips gives their targets other lengths, which also changes a metric that broadcasts.
- **Not attempted.** The rotation would need clips of one length.
- **Test.** `test_a_numpy_metric_of_pooled_frames_compares_each_clip_with_its_own_target[True]`, an expected failure.
