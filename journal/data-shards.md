# Shard layout and shuffling

**Problem.** The first stage costs about 3 µs a frame without its input, so a shuffled read should stay under 0.5 µs. With
40 mels and 5 context frames on each side, a frame is 1,760 bytes from a random address.

## Context frames

2.8 million augmented digit frames, in the page cache; µs a frame. The machine was shared, so the ranges span several runs.

| Layout | Size | 64 frames | 256 | 1,024 |
|---|---|---|---|---|
| Stacked context stored (not built) | 5.0 GB | | | |
| Plain frames; find the clip, clamp 11 indices, gather 11 rows | 446 MB | 0.95–1.45 | 0.75–1.09 | 0.67–0.97 |
| **Edge frames repeated, one window, stored window starts** | 572 MB | 0.46–0.54 | 0.36–0.42 | 0.35–0.38 |

The parts, timed alone at 256 frames: the permutation 0.03, `searchsorted` over 67,500 clips 0.13, a gather of 11 rows
0.50, a gather of one contiguous window 0.29 (0.27 through a void dtype), one stored index 0.01. So the window gains 0.2
and the stored starts 0.12. The window gather moves 6 GB/s from random addresses and is most of what remains.

The plain layout came first, on the wrong guess that 11 adjacent rows would cost the same as one window. It stays for
shards written with NumPy. The two layouts give identical batches. Padding costs 28% on these 0.4 s clips, and about 3% on
5 s clips. float16 would halve the traffic but add a conversion of 440 values a frame; it was not tried.

`prepare` writes one shard for each split, because reads that span shards sort and scatter: eight shards cost 0.66–0.75 µs
at 64 frames, against 0.23–0.24 for one.

## The permutation

A stored permutation needs 8 bytes a frame in every first-stage worker. A Feistel network on a power-of-two domain repeats
for up to half of its indices, and each repeat is a dozen NumPy calls. Chosen: three rounds on a grid of about
sqrt(size) x sqrt(size), with lookup tables as round functions. It exceeds the size by less than one row, so a repeat is
rare. It costs 0.11 µs a frame at 64 frames and 0.014 at 1,024.

## Job length and clips

`total_frames` is rounded up to whole microbatches, and no microbatch spans two epochs. Cutting the last microbatch to fit
would change the rows of an id when a finished job is extended.

A microbatch of clips has a fixed number of clips, `microbatch_frames` over the mean length. Packing to a frame budget
would make the microbatch count depend on each epoch's permutation. Length buckets were not built: a batch joins several
microbatches and is padded to its longest clip, so heavy-tailed lengths waste computation.

## Thousands of shards

`numpy.memmap` holds a file descriptor, so a worker cached 128 maps of a split. A shuffled read touches about as many shards
as it has frames, so any larger split thrashed that cache. Below the limit, the loop over shards was the cost.

- Raising the limit fails under `ulimit -n`, and keeps the loop. `mmap(trackfd=False)` needs Python 3.13, and keeps it too.
- An `open` and a `pread` for each row would cost three system calls a frame. Not built.
- **Chosen:** the C library maps all files side by side in one reserved range, and their descriptors are closed. One
  `searchsorted` and one gather then serve any number of shards. The limit is now `vm.max_map_count`.

Milliseconds of processor time to read 256 of 65,536 frames with 96 features; the range of three alternating runs on a busy
machine, the new code under `ulimit -n 64`:

| Shards | 1 | 128 | 256 | 4,096 |
|---|---|---|---|---|
| Before | 0.032–0.052 | 0.45–0.83 | 51–85 | 73–99 |
| After | 0.038–0.071 | 0.055–0.103 | 0.057–0.107 | 0.070–0.115 |

The first version cost 0.046 against 0.033 with one shard, which is what `prepare` writes. Skipping the search and using
scalar offsets there recovered about half of that.

## Read times of release 0.3.0

CPU time in µs a frame, from the page cache: the range of three runs on a shared AMD EPYC machine, without the data checks.

**Shards,** with `python examples/spoken_digits/measure_reads.py [DIRECTORY]`:

| Source | 64 frames a read | 256 | 1,024 |
|---|---|---|---|
| Generator | 0.34–0.36 | 0.13–0.14 | 0.07–0.09 |
| Spoken digits, 440 features, 26 MB | 0.34–0.38 | 0.21–0.23 | 0.18–0.20 |
| Spoken digits as bucketed clips, 40 features | 1.21–1.23 | 0.56 | 0.41 |

With 65,536 frames of 96 features in 1, 128 and 4,096 shards, reads of 256 frames take 0.15–0.28, 0.21–0.40 and 0.27–0.45 µs
a frame. Opening 4,096 shards takes 1.0 to 1.7 s.

On three cores, `kinetic prepare` takes 3.3 to 3.7 s for the 3,000 spoken digits.

**A factory,** with `python examples/spoken_digits/measure_loading.py RECORDINGS WORK_DIRECTORY`: 1,500 FLAC clips of
log-normal length as a `CutSet`, with 80 filter banks computed on the fly and 4,000 frames a microbatch.

| Loading | µs a frame | Padding |
|---|---|---|
| `bucket_clips = false` | 8.9–9.3 | 53.0% |
| Default | 7.0–8.3 | 2.8% |
| `K2SpeechRecognitionDataset` with SpecAugment | 9.6–10.7 | 2.8% |
| The same, as the shares of 20 replicas in 20 processes on three cores | 12.2–12.6 | 2.8% |
