# Spilling buffers to disk

**Problem.** The stages before a cut-off stop when `buffer_bytes` is full, and that was bounded by memory. On 960 machines
with 4 GiB each, pushback began after 80 s.

**Design.** Above a threshold, a replica writes each new attempt's input, output and weights version to unnamed files and
keeps read-only views of their memory maps. The kernel decides what stays resident, and the numerics need no second code
path. Nothing is synced, because the senders hold the same batches. Reading batches back on demand was rejected on paper:
the protocol would need asynchronous reads in the backward path, the resends and the recomputations.

24 x 1, speech, moving 4x lag, the `tradeoffs` suite; median (worst) of three:

| Buffer | Seconds to 0.799 | Frames/s | Final loss |
|---|---|---|---|
| 1 GiB in memory | 17.5 (18.8) | 87,000 | 0.790 |
| 32 MB | 55.5 (56.5) | 24,700 | 0.761 |
| 32 MB in memory, then files | 18.5 (19.1) | 84,600 | 0.786 |

Spilling recovers nearly all that a small buffer loses, and costs about 5% against enough memory, which is within the
noise. The machine had spare memory, so the files were read from the page cache; a disk that must serve them is not
measured. It is off by default.

**What failed.** The first version wrote until the disk was full. Only commits free spilled batches, and commits need the
same disk, so the job never recovered. A quarter of the disk, at most 4 GiB, is now left free, and the stage pushes back.
