# 1480: incomplete multipart uploads stayed in the bucket

- **Found by** a model-run tester of the operator's tools, with SeaweedFS.
- **Symptom.** After SIGKILL of a monitor, or a lost response to the request that starts a multipart upload, that upload stayed for ever. No listing of objects shows it, and its parts occupy storage.
- **Cause.** Only the open file knew the upload's id.
- **Fix.** A monitor's first pass aborts the incomplete uploads of all checkpoints below its prefix, and later passes those of the checkpoints that it has written. A finished export aborts those of its own files. A failure of these requests is ignored.
- **Rejected.** Aborting all in each pass: two monitors on slow links could abort each other for ever. A minimum age: SeaweedFS lists no time of initiation.
- **Checked.** In 100 races of an abort with the completion on SeaweedFS, 88 objects were whole, and 12 were absent with an error for the writer.
- **Tests.** The three for multipart uploads in `tests/cluster/test_uploads.py`.
- **Cost.** One listing for each pass that uploads; not measured. A second monitor can make the first repeat one upload at its start, and one of `final`.
- **Limits.** It needs the two permissions and a later command for that prefix, and reads the first 1,000 uploads.
