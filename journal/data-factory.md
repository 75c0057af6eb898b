# The user's own data set, and buckets

## Buckets

Random clips were padded to the longest of their microbatch. An id must map to its clips without state, and every epoch
must have the same microbatch count.

| Option | Verdict |
|---|---|
| Sort within pools of shuffled clips | Not built: padding depends on the pool size, and a frame budget makes the count vary by epoch. |
| Buckets of equal clip count | Not built: the last bucket of a heavy tail has unbounded padding. |
| **Buckets whose longest clip is at most 1.1 times the shortest** | Padding is at most 1/11 for any distribution. |

| Padding | Random | Buckets |
|---|---|---|
| Spoken digits, 700 frames a microbatch | 44.1% (159 microbatches) | 4.1% (165) |
| Log-normal clips, 4,000 frames a microbatch | 53.0% | 2.8% |

Costs: a sparse bucket gives a small microbatch. Reading clips from shards went from 0.13 to 0.41 µs a frame at 1,024 frames,
with the names of the clips and the NaN check, which is negligible beside a sequence model. The NaN check alone is within
the noise on frames (0.18–0.20 against 0.19–0.21).

**Wrong guess: buckets are free.** The Conformer of `examples/ctc` in plain PyTorch, 6 epochs of spoken digits, two
microbatches a step, eight seeds:

| Normalization | Microbatches | Held-out loss: mean (range) | Mean CPU seconds |
|---|---|---|---|
| BatchNorm | Random | 0.018 (0.006–0.026) | 51 |
| BatchNorm | **Buckets of 1.1** | 0.026 (0.009–0.042), higher for every seed | 39 |
| BatchNorm | Buckets of 1.2 | 0.022 (0.008–0.040) | 40 |
| LayerNorm | Random | 0.027 (0.018–0.037) | 59 |
| LayerNorm | Buckets of 1.1 | 0.028 (0.012–0.057) | 43 |

Padding in held-out batches was suspected first, but single clips gave the same losses. The gap vanishes with LayerNorm, so
the likely cause is BatchNorm on a corpus in which a clip's length predicts its word and speaker. Buckets of 1.2 are within
the noise of 1.1 and lose the bound on padding.

Held-out batches are bucketed too. At first they were not, so a model without a padding mask would have been scored on
inputs unlike those that it trained on.

A stored job without `bucket_clips` is migrated to `false`, and a job file without it inherits the stored value.

## Repeatable augmentation

Seeding the global generators is not enough: Lhotse's `PerturbSpeed` and `CutMix` each create a `random.Random` on first
use. A deep copy of the collate function for each microbatch would repeat one augmentation for ever. So Kinetic reads one
example, searches the objects that the data set and the collate function refer to, and reseeds each generator by its path.
Sixteen examples are then read twice, which catches most of what the search cannot reach, but not a rare unseeded branch.

The factory runs in every process, and `list(set(characters))` differs between processes. The job record therefore holds
a fingerprint of the example count, the lengths, the tokens and 16 examples' shapes and integers, which each worker checks.

## Lengths

Storing them in the job record would exceed etcd's value limit for a large corpus. They come from the manifest where
possible, and otherwise from one pass that each machine caches.

## Loading

`docs/data.md` has the figures: 7 to 13 µs a frame with decoding and filter banks. On the same core, the forward and backward
pass of a first stage take 11 to 14 µs a frame with 79,000 parameters, and 188 to 201 µs with 3 million. Twenty replicas load
1.6 million frames a second by that measure, against 256,000 for 4,000 microbatches of 64 frames. The 20 processes shared
three cores, so the sum is computed from CPU time and not observed; their microbatches were identical to one process's.
There is no prefetching, because a replica learns its ids only when it gets the work. On a GPU, loading adds to each pass.

## Epochs

`set_epoch` was never called, and a lazy `CutSet` was iterated once: 8 cuts gave the same mixtures in each of 5 epochs, and
now give 40, as in Lhotse. A replica can start in any epoch, so an epoch must not depend on the earlier ones. Lhotse's pass
counters are therefore set, and its generators seeded, before each pass; replaying all earlier passes would take time in
proportion to the epoch. A later pass can have another order, other durations and another count. Matching cuts by id fails,
because mixing makes new ids, so they are matched by the rank of their duration, which also keeps the buckets tight.

Shar's reader attaches each cut's audio as bytes. Lhotse's own pointers into the tar file replace them: 5 MiB in memory for
53 MiB of audio. `CutSet.from_shar` has no option for that, so the tar reader is substituted during the pass.

## Changed data

The fingerprint leaves out float values, which round differently on different processors, so rescaled features resumed. A
hash of rounded values still flips at a rounding boundary. The job record now holds a norm and a random projection of each of
the first microbatches, compared to 1%. It is apart from the fingerprint, so stored fingerprints keep their values.

The first version refused any difference. That broke the tested way out of a bad row: repair it and resume. So one
microbatch, or 5%, may differ. Hashing the whole corpus would have the same fault, and cost an epoch of loading at each start.

Detecting a channel-first layout changes the lengths, and with them the order of examples. A job from before that keeps
`data.time_axis = 1`.

## Labels and lazy cuts in release 0.4.0

| Key | Also accepted | Value |
|---|---|---|
| `features` | `input_values`, `input_features`, `input_ids`, `inputs` | Floats or integer tokens. For clips, (clips, time, ...) or (clips, ..., time), padded at the end. |
| `labels` | `label`, `targets`, `text` | Classes or float targets, for each example or each frame; or transcripts, as token ids or text. A class of -100 is not scored. Integers mixed with floats are targets if one has a fraction or most are floats, and otherwise classes. |
| `lengths` | `input_lengths`, `attention_mask` | Optional. With it, the single label of a clip applies to each of its frames. |
| `label_lengths` | `target_lengths` | Marks integer labels as transcripts, or under a loss for frames as classes at another frame rate, and float targets as having another frame rate. Such classes may be 0 if the batch has this key or is padded with -100. Optional if the labels' length differs from that of the features, and transcripts are padded with 0 or -100, or float targets not at all. |
| Any other key | | An extra input, for the stages that [ask for it by name](../docs/own-model.md). `train` names the keys whose values are not numeric arrays, which no stage gets. With `decoder_input_ids`, the labels are a decoder's targets: id 0 is a token, and only -100 is padding. |

Kinetic iterates a lazy `CutSet` that mixes, maps, filters or multiplexes once an epoch. Each epoch has the first one's
number of microbatches, or one for each cut if it has fewer cuts. A new job therefore counts the cuts of every epoch if
their number can vary: with `stop_early`, or with a filter that is random, follows a random step, or could depend on
`set_epoch`. Filter before you mix or perturb to avoid that. Workers hold the cuts' manifests in
memory. Shar audio stays in its tar files, if they are local and uncompressed and Lhotse has Shar pointers (2.0 does).
