# WebDataset and Shar shards without a pass

**Problem.** A microbatch must be a function of its id, so that any replica can read it again. Tar shards have no index, and at 2 billion frames a pass
to build one reads 320 GB.

| Option | Why not |
|---|---|
| Build an index of the headers at the start | 4 million small reads, or the whole corpus from object storage. |
| Require a count for each shard, and index a shard on first use | A global shuffle touches every shard in the first minutes, on each of 20 replicas. |
| Windows of 32 microbatches, bucketed by length | Each of 20 replicas would fetch every window. |
| Stream, and save the position | A stream cannot give one microbatch again to another replica. |
| **A microbatch is a byte range** | Chosen. Audio bytes are proportional to frames, and a header is recognized by its checksum. |

With 2,000 local shards of 159 MB (links to one file, so cached; log-normal lengths; a busy machine), opening takes 1.6 s. A microbatch of nominally 8,000 frames
has 8,200 ± 1,200 and takes 2.6 ms without decoding. **The cost is padding: 54%,** as in a plain WebDataset loop, against 3% with buckets. The latency of a remote store was not measured.

**A failed attempt.** A sample first belonged to the range with the second *sample file* before it. A reader that starts after a GNU long-name header sees a
truncated name without an extension, skipped that file, and lost a sample. The test of arbitrary ranges found it. The first member is now skipped whatever its name.

## Buckets

Windows were rejected above for their reads. But padding doubles the passes of every stage, and reads cost only the first. A window is now sorted by sample size and cut into
consecutive microbatches. These are 3,000 log-normal clips in one local shard, with microbatches of 8,000 frames, without decoding, on a busy machine.

| Microbatches in a window | 1 | 4 | **8** | 16 | 32 |
|---|---|---|---|---|---|
| Padding | 56% | 23% | **14%** | 8% | 5% |
| Milliseconds a microbatch: one replica; as many as the window's microbatches | 3.7 | 3.2; 12 | **2.9; 22** | 3.1; 41 | 2.9; 79 |

Going from 8 to 16 saves 7% of the passes for twice the reads, and puts more neighbours in one step. Cutting by plain sizes repeated more samples than before, because one long sample
covered several microbatches. Sizes are now limited to one microbatch's share.
