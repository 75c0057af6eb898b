# Package layout and names

`runtime/` held four unrelated parts, and `backends/pytorch/` had 70 modules in one directory, so a reader could not tell which modules belong together.

| Before | After |
|---|---|
| `runtime/network`, `runtime/storage`, `runtime/process` | `network`, `storage`, `worker` |
| The rest of `runtime` | `job` |
| Audio preparation, spread over `data/` | `data/prepare/` |
| `backends/pytorch/*.py` | `building/`, `passes/`, `losses/`, `buffers/`, `heads/`, `optimizers/`, `validation/`, `evaluation/` |
| stash | saved context |

Rejected:

- A top-level `prepare`. `kinetic.data.prepare.prepare_shards` is documented, so it would need a forwarding module.
- `backends/pytorch/build/`. Common ignore files, ours included, hide a directory of that name.
- Renaming head to predictor, shed to skip, and cut to checkpoint barrier. `create_head` and `is_shedding` are in the user docs, and
  `pinned_cut` is a stored field. Renaming only the internal uses would leave two names for each concept.
