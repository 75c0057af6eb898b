# The audit and the monitor

All figures are from a shared AMD EPYC machine with a load average of 30 to 80 on 32 cores, so wall times are high.

## Auditing the target run

The target has 48 stages and 2 million batches. A gradient at stage s carries 48 - s tags of 8 bytes, so the records hold
2.35 billion tags, 18.8 GB before compression. The first estimate was 4 GB. Nothing that keeps decoded records, or that
runs Python for each tag, fits a budget of a few minutes and 8 GB.

| Option | Verdict |
|---|---|
| Decode every block and keep it | Rejected by arithmetic: 94 million `bytes` objects and 19 GB of tags. |
| Keep the compressed blocks in memory | 2 GiB here, but it grows with the run. Not built. |
| Check blocks in one pass as they arrive | Whether a block is acknowledged, and whether a tag's version was saved, is known only after all disks are read. Not built. |
| Parse the header from a partial decompression | Would save most of the first pass, but depends on the field order and skips zlib's checksum, so a damaged copy could displace a good one. Not built. |
| **Two passes with a temporary file** | Chosen. |

The first pass removes duplicates by the SHA-256 of the compressed bytes, decodes only `stage`, `id` and `parent`, and
appends the block to a temporary file. The second pass goes from the last stage to the first, so that a table of
(stage, step) to term is complete for every tag that a stage can hold. Ledgers are compared once a block as bitmaps. Tags
are checked 2,048 batches at a time with one `take` from that table.

The measurement used generated records: 48 stages, 100,000 steps of 20 batches, 4 steps a block (1.2 million blocks),
tags that vary by a few steps, and each 4 MiB segment supplied three times from local files to `audit_records`. One run:

| Part | Seconds |
|---|---|
| First copy (2.0 GiB): hash, decompress, index | 62.6 |
| Second and third copy: hash only | 4.3 and 3.2 |
| Replay and checks of 4.8 million records | 90.4 |
| Total | 160.5 (153 of processor time), 640 MiB peak |

The transfer from 960 disks was not measured. At 40 to 100 MB/s, 6 GiB would add one to three minutes. Suspending the
garbage collector during the replay was not measured by itself. Real runs: 7,821 records in 0.7 s and 158,216 in 2.0 s,
including start-up.

### Missing records

A walk that stops at the first missing parent leaves all earlier history unverified. A leader names only a confirmed
commit as a parent, so any block that is some block's parent is acknowledged, and the walk continues there. The block
just before a gap usually has no surviving child and joins the unverified range. Missing records give exit code 3, not
0: a script would otherwise pass a run whose disks were all unreachable.

### The allowance for P4

The records do not hold the size of a batch. The frame size limit is a valid bound but is at least 16 MiB, which hides
everything about a 1 MiB buffer. So the audit runs the model on the first batch, and only if a record exceeds the limit.
With a 1 MiB limit, real runs peaked at 1.23 MiB (`backprop`, `delayed`) and 1.32 MiB (`synthetic`), within the allowance.

## Status without clocks

Heads carry no time. A head is stale when its revision does not rise while the observer watches, which costs a single
`status` up to 1.1 s when a stage is down and one heartbeat otherwise. The upstream replicas' silence covers a stage that
reaches the store but not its peers.

- A cut-off stage reports silence from its own downstream too, so its report is not used against that stage.
- Wrong guess: silence should outrank everything. A stage whose copies were all corrupt answered no probes and showed as
  "no answer", hiding its leader's explanation. A live head's own reason now comes first.
- Wrong guess: paused stages are consecutive. With stage 15 of 24 stopped, stages 0-1, 3, 6-8 and 11 reached the limit,
  and the others ran out of input a few steps below it. Stages are now grouped by cause.

## Held-out loss during training

The first version evaluated each stage's newest saved version. In a 24 x 2 run with K = 400 it reported 1.81, and 16 s
later 2.34, while the training loss stayed at 1.8: stage 15 had been stopped, and the stages before it were up to 365 steps
ahead. An ordinary backlog gave 2.28 and 2.30 between readings of 1.98 and 1.79. The assembled model was one that no
microbatch had passed through.

A checkpoint cut gives an exact set, but holds every stage back for each evaluation. The monitor instead notes the
furthest stage's count, and fetches each stage's version when it has saved as many. In a second run of that
shape, with the same stage stopped for 27 s, all 15 readings were within 0.08 of the training loss. The learning rule and the
buffer limit changed between the two runs, so this is not a controlled comparison.

## TensorBoard events

Importing tensorboardX imports PyTorch where it is installed: 3.6 s without cached bytecode, in a launcher that shares
its cores with the workers. The `tensorboard` package needs gRPC. So the first version encoded the four
protocol buffer fields and the CRC itself. The objection to `tensorboard` was a wrong guess: it installs gRPC, but its
record writer imports neither that nor PyTorch, and takes 0.23 s. It now writes the files.

## The aligned engine

The records gained interim gradients, which have a third ledger: a batch enters it at most once, never after its true
gradient, and leaves with that. P4's allowance is one batch and its weights under every rule. Blocks from segments of
format 1 keep the wider allowance of 0.2.0, so a resumed run is judged by the release that wrote each block.

The run on 960 machines took 10.7 minutes to audit and fetched 15 GB. `python -m benchmarks.audit_speed` generates records
of that size with aligned steps: 48 stages, 20,000 steps of 100 batches, and 3% of the passes at each stage one step late.
That share is an assumption. Aligned tags compress well, so three copies are 3.4 GB, which is most of the gain.

| Change | Seconds saved of 12.7, under the profiler, at a tenth of the size |
|---|---|
| Decompress only the header of a block with two equal copies. They vouch for each other, which answers the earlier objection; a single copy is still checked whole | 2.6 |
| Compare each stage's lowest and highest tag with the version table, and all tags only if that fails | 0.6 |
| Build bitmaps from arrays, and count recorded batches instead of keeping them | none measurable |

Alternating at that size, without the profiler: 8.6, 9.1 and 8.7 s before, and 7.6, 6.1 and 6.7 s after. At full size,
once: 77 s on one core and 183 MiB, at a load average of 40 on 32 cores. Fetching is not included, and would add 35 to 85 s
at 40 to 100 MB/s, so the target of two minutes needs a fast link.

Not built: threads, because zlib's short calls would each wait for the interpreter lock; processes, because a library
call cannot safely fork or spawn; zlib level 6, which makes blocks only 1.3 to 1.5 times smaller for 3 to 4 times the leader's time.

## Steps that close by count

Once steps close by count, a batch meets a neighboring step at many stages, and the aligned tags above are gone. The
generator now moves 40% of the batches by one step at each boundary, which is an assumption, and adds leader changes,
interim gradients and the provisional ledger. The benchmark also serves 960 disks over TLS and paces them to 40 MB/s.
At a tenth of the size, on two busy cores that also ran the servers, one run each:

| Version | Fetched | Seconds |
|---|---|---|
| The audit above | 0.80 GB, so 8 GB and 200 s of transfer alone at full size | 54.1 |
| All of the first three changes below, before the provisional ledger existed | 0.12 GB | 23.0 |

| Change | Its own gain |
|---|---|
| Store tags as one-byte differences between consecutive stages, Huffman-coded | One copy shrinks from 0.27 to 0.12 GB |
| List each segment's digests, and fetch only unseen blocks. Copies that differ are still both fetched | A third of the bytes |
| Replay stages in separate processes. Each collects the range of steps that its tags name for each stage and term, and its tags are read again only if a range holds an unsaved step | About 150 s of processor time at full size, divided among the cores; not timed alone |
| Fetch in a thread while the index is built | Not timed alone |
| Check the order of gradients for a whole block | 7.8 to 7.4 s of replay at a twentieth of the size, which is within the noise |

At full size with 8 cores: 82.9, 82.9 and 74.9 s, 1.54 GB, and 472 MiB in the main process. The link accounts for 38 s.
The 1,200 TLS handshakes took 9 s of the client's time under the profiler, more than expected.

- `joblib` answers the earlier objection to processes: its workers neither fork the caller nor import its script.
- The shortcut of reading only a header needed two fetched copies, and is gone. A block that is damaged on every disk now
  counts as missing, which widens its unverified range by one block.
- Not built: summaries computed by the workers. They would shrink the transfer further, but the leaders hold most records
  and have one core each, so an audit would slow a live run.
- Wrong guess: the first stage's disks would come near `limits.record_bytes`. They held about 80 MiB even before packing.

A status read at 48 x 20 against a local etcd took 24 ms of processor time. Reading all 960 worker records, which an
evaluation does for each group of versions that it fetches, took 9 ms.

## Cost of monitoring in release 0.3.0

Measured with release 0.3.0 on AMD EPYC machines. The 48 x 20 inputs were generated, not trained.

| Operation | Input | Cost |
|---|---|---|
| One refresh of `--watch`, the dashboard or the monitor | 48 x 20 in a local etcd, mean of 30 | 24 ms of processor time, 150 kB read |
| One periodic held-out evaluation | A running 48 x 1 chain of width 64 on one machine, three samples | 0.7 to 1.4 s of processor time |
| The audit | `python -m benchmarks.audit_speed DIR`: 48 x 20, 7.8 million microbatches in 50,000 steps, 960 disks over loopback TLS paced to 40 MB/s, a client with 8 cores | 83 s (median and worst of three), 1.5 GB fetched |

The fullest disk of that run holds 36 MiB of records, a seventh of the default `limits.record_bytes`.

## The checks of release 0.4.0

| Promise | Checks |
|---|---|
| P1 | Steps are consecutive. No id is applied twice. The replayed ledger equals every saved one, including the commit record's. That record names `durable_copies` disks. Every complete id is applied at every stage. The store has lost no commit that the records prove acknowledged. |
| P2 | No id is fed back twice, and every complete id is fed back at every boundary. Each gradient has one tag for each stage from its boundary on, and each tag names a saved version or, at a later stage, one of the `max_unsaved_steps` after its term's last saved one. An interim gradient is counted at most once, and never after the true one. |
| P3 | The newest feedback step, recomputed from the tags, equals the saved one. Each step used a predictor that existed before it and was within its lead limit and the K that the job record gives for its term. |
| P4 | Recorded buffer use is within `buffer_bytes`, unless one batch and its weights exceed that alone, which is recorded as a full buffer. Records of format 2 may hold one batch and its weights more, and those of format 1 a step's batches. No id is dropped. |
| P5 | Every exported checkpoint and every pin names acknowledged versions that have applied exactly the ids below one cut. |
