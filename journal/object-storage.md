# Checkpoints in object storage

| Question | Options | Choice |
|---|---|---|
| Reading | Download the checkpoint to a cache, or read ranges | Ranges. With 960 machines and 48 stages, whole downloads are 48 times the bytes. One reader now serves local files too. |
| No rename | A temporary prefix and a copy, or the manifest last | The manifest last. Files are created exclusively, so of two exports to one prefix the second fails. |
| Periodic uploads | A job setting, or an option of the command | An option. `train --from` inherits a checkpoint's settings, so a setting would let a stranger's checkpoint choose where the result goes. |
| Their names | `periodic-N`, as on disk, or the position and the digest | The second. A monitor on a new machine counts from 1 again, and would overwrite its predecessor's uploads. |
| Deletion | Mirror the directory, or delete only this process's uploads | The second, and never the newest. A mirror would delete everything once the user cleared the disk. |

Closing an fsspec file commits it, also when an exception leaves the `with` block. A failed upload therefore discards the file instead.

## The bucket is the record (bugs 801, 807 to 809, 878, 879, 920 and 921)

The uploader of 0.4.0 trusted its memory and the client's exceptions. Both are wrong after a lost response or a restart. Now each
pass lists the prefix and compares it with the output directory. This replaces the last row above.

| Question | Options | Choice |
|---|---|---|
| When is a file there? | The response; its size; its ETag; a read-back | A read-back with SHA-256. A multipart or encrypted object's ETag is no hash of its contents, and a size misses damage. It costs one download of each upload, and of each retained one after a restart. |
| A failed commit request | Delete and repeat, or read the outcome | Read it. The client repeats a PUT by itself, and then gets 412 or NoSuchUpload for its own object. |
| Replacing a file | Delete and create, or overwrite | Overwrite. A DELETE that has timed out can arrive after the new PUT. |
| Moving a link | A plain PUT, or `If-Match` | `If-Match`, or a late PUT moves the link back, perhaps to a deleted checkpoint. A store without ETags gets a plain write. |
| The score of the uploaded `best` | Store it in the prefix, or download and evaluate it | Evaluate it. 0.4.0's uploads have no scores, and the held-out data or the metric may have changed. The local `best`, early stopping and the last healthy checkpoint then continue too, and the layout is unchanged. |
| Two monitors of a run | A lease; the newest fences the other; no owner | No owner. A lease delays a replacement, and a fenced monitor stays silent after the newer one dies. Uploads are named by content, and each monitor deletes only its own and those from before its start. |
| Order after a rollback | The microbatch count, or the order of taking | The order of taking within a process, and otherwise the count. By count alone, undone steps would keep `latest` and fill the retention window. |

Two first versions failed the tests that lose or delay each write in turn:

- When `final` is replaced, a link goes from `final` to the copy and back, so its ETag repeats and a late PUT matched it. The link now passes through `final` with a newline.
- A downloaded checkpoint counted as older than the monitor's own, so the second monitor moved `latest` back.

**Limits.** One monitor can delete an old upload between another's verification of it and its write of `best`; that monitor's next pass repairs it.
A killed process's multipart upload stays until [the next one aborts it](bugs/1480-incomplete-multipart-uploads.md).
