# Bug 99: a checkpoint's manifest chose which function ran

- **Found by** the model-run `monitor` check (`received_checkpoint_runs_code`).
- **Symptom.** `evaluate` and `train --from` called `os:mkdir` with the arguments in an edited `manifest.json`. The callback
  and `import_paths` were used too. A job record written into etcd made `monitor` call its factory in the same way.
- **Cause.** The clients took stored settings for the user's own. The manifest's SHA-256 has no key.
- **Fix.** `runtime/code_allowlist.py`. A stored function runs only if the command's job file, or an earlier job of this
  account, names it with the same arguments. Import paths come from that job file or from the allowlist, never from the
  record. `files` must list exactly the three tensor files, and each must be a regular file.
- **Rejected.** Allowing any function under the working directory still lets a manifest choose the function and its
  arguments, and an unpacked archive can be that directory. A signature in the manifest would have to be made by whichever
  machine exports it, from a record that the store supplied.
- **Test.** `tests/cluster/test_untrusted_records.py`.
- **Cost.** A checkpoint with a factory needs `evaluate --job`, or a job file for `train --from`, if it comes from an earlier
  release or another account. The job file of `monitor` and `audit` must name the job's factories. A run directory is still
  trusted like a job file.
