# Checkpoints in object storage

| Question | Options | Choice |
|---|---|---|
| Reading | Download the checkpoint to a cache, or read ranges | Ranges. With 960 machines and 48 stages, whole downloads are 48 times the bytes. One reader now serves local files too. |
| No rename | A temporary prefix and a copy, or the manifest last | The manifest last. Files are created exclusively, so of two exports to one prefix the second fails. |
| Periodic uploads | A job setting, or an option of the command | An option. `train --from` inherits a checkpoint's settings, so a setting would let a stranger's checkpoint choose where the result goes. |
| Their names | `periodic-N`, as on disk, or the position and the digest | The second. A monitor on a new machine counts from 1 again, and would overwrite its predecessor's uploads. |
| Deletion | Mirror the directory, or delete only this process's uploads | The second, and never the newest. A mirror would delete everything once the user cleared the disk. |

Closing an fsspec file commits it, also when an exception leaves the `with` block. A failed upload therefore discards the file instead.
