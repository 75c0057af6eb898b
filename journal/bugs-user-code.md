# Bugs: imports, source files and the files of factories

**Common cause.** The user's code ran in the caller's process, and read modules and files that could change during a job.
Validation now runs in a child process, and the [behavioural probe](behavioural-probe.md) compares outputs where Kinetic once kept
snapshots of files. Each entry describes the code at the time of its fix.

## 60: evaluation imported another module of the same name

- **Found by** the model-run `connectors`, `monitor` and `reports` checks (`evaluate_imports_other_module`,
  `api_scores_other_module`, `api_cached_module`).
- **Symptom.** `evaluate`, `train_model` and `evaluate_checkpoint` reported the loss of another model or corpus, with exit 0.
- **Causes.** `evaluate` searched the working directory first. A path that was already in `sys.path` kept its position.
  `sys.modules` kept the previous job's module.
- **Fix.** `runtime/user_modules.py` puts a job's paths first, removes the previous job's, and unloads user modules that
  are shadowed or, at the start of a command, edited. It covers the modules that a factory imports. The allowlist of bug 99
  records each module's file and hash, so that another module is refused after a directory has moved.
- **Cost.** After a job's directory has moved, `evaluate` may need `--job`. Two threads of one process still cannot run jobs
  with different modules of one name at the same time, since Python has one `sys.modules`.

## 71: a callback's random draw changed the held-out split

- **Found by** the model-run `monitor` check (`callback_changes_held_out_split`).
- **Symptom.** The monitor scored checkpoints on training examples.
- **Cause.** The data factory ran on the evaluation thread with seeded global generators, while the callback drew from them.
- **Fix.** The evaluator's factories run in the owner's thread, before the first callback. Reads of held-out examples and
  later builds of the model could still overlap a callback, so a job with a callback and a factory evaluates in another
  process. A lock was rejected: a blocked callback would stop all scoring.
- **Cost.** The first progress line and the checkpoint timer wait for one call of the factories. That process holds
  another copy of the data set.

## 99: a checkpoint's manifest chose which function ran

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
- **Cost.** A checkpoint with a factory needs `evaluate --job`, or a job file for `train --from`, if it comes from an earlier
  release or another account. The job file of `monitor` and `audit` must name the job's factories. A run directory is still
  trusted like a job file.

## 100: lhotse commands

- **Found by:** The model-run `monitor` check.
- **Symptom:** A manifest ran shell commands.
- **Cause:** Only a cut's own `command` source was checked.
- **Fix:** The whole cut is searched. An audit hook also blocks commands and pickles in the loaders, which covers noise
  cuts and file names. Kaldi pipes run natively, so only the search covers those.
- **Cost:** One Python call for each audit event; not timed.

## 107: a script without a main guard hung

- **Found by** the model-run `monitor` check (`unguarded_script_hangs`).
- **Symptom.** It printed nothing and never exited.
- **Cause.** Importing the factory ran `train_model` again, whose evaluation thread waited for the import lock.
- **Fix.** A call from within the import of one of the job's own modules is refused, with the remedy.

## 135: A seed at module level gave processes different models

**Found by** an independent, model-run check of recipes.

**Symptom.** Evaluation and lent workers built another random projection than the stage's replicas.

**Cause.** The factory's module was imported after the generators had been seeded, so only a process's first call used
the module's seed.

**Fix.** The generators are seeded again between the import and the call.

**Cost.** Such a module now gets `training.seed`. A resumed run therefore has other values in random tensors that are
not in its `state_dict`.

## 145: `os.chdir` in a callback moved the outputs

- **Found by** a model-run check of the client leads.
- **Symptom.** `final` and the logs of a relative run directory were written below the new working directory.
- **Cause and fix.** The API kept relative paths. `train_model`, `monitor_run` and `export_checkpoint` now make them absolute first.
- **Cost.** Printed and returned paths are absolute.

## 146: a factory in `__main__` failed only in the workers

- **Found by** a model-run test of the clients.
- **Symptom.** The job failed with `AttributeError` after its checks had passed.
- **Cause.** A worker has another `__main__`.
- **Fix.** Such a factory is refused before any worker starts.

## 158: A factory that caches its model failed the job at a second loan

**Found by** a model-run check of lending with PyTorch models.

**Symptom.** The second guest took the first one's changed BatchNorm buffers for the factory's, and the job failed with
"initial buffers differ between replicas". Unit tests showed three relatives: building a guest loaded
`model.initial_weights` into the running stage, a second leader without a saved step started from trained weights, and an
evaluation overwrote the cached model.

**Cause.** Each call of the factory was assumed to return new modules.

**Fix.** The dry run records whether two calls share a layer. If so, a process remembers the factory's values of the layers
that it runs, neither loads nor moves those layers again, keeps the initial weights, and restores the model after an
evaluation (`cached_modules.py`). A deep copy was rejected, because a loss's closure would still refer to the original.

**Cost.** One more call of the factory at start. With a cached model, one more copy of the stage's weights in each worker.

## 168: A caller's unedited modules were unloaded

**Found by** a model-run review of the fix of bug 60.

**Symptom.** After a call of `kinetic.api`, a module that the caller had imported was replaced by a new copy, without
the caller's changes to it.

**Cause.** A module counted as edited if its file had changed since the process started or since the last command, and
that start time was up to 1 s early.

**Fix.** An entry in `sys.meta_path` records when each module is imported, and a digest rules out a file that was only
touched. For an import before Kinetic's own, the start of the process stands in. The time of the bytecode file was tried,
and gave wrong scores (bug 337).

**Cost.** A module that the process writes and imports before it imports `kinetic.api` is still
imported again.

**Open**, with an `xfail` test: the case under Cost. Nothing then records whether the import came before the write, and keeping edited code would be worse.
Access times and a comparison of the module with its file were tried. A module that was imported, edited and read leaves the same
evidence as one that was written, imported and then changed by its caller, so neither can decide.

## 169: `evaluate --job` refused a checkpoint trained with `--set`

**Found by** a model-run review of the fix of bug 99.

**Symptom.** A checkpoint of another release or account was refused if its factory's arguments had been overridden.

**Cause.** Only the job file could name arguments.

**Fix.** `evaluate` takes `--set`, and the error says so. Accepting the recorded arguments of a named factory was
rejected, because it would reopen bug 99.

**Test.** `tests/cluster/test_user_modules.py`. `test_compatibility.py` uses no job file again, except for a factory
that has never run.

## 193: concurrent API calls scored each other's modules

**Found by** an independent, model-run check of the clients.

**How it showed.** Two threads trained jobs whose directories each had a `model.py`. The first run's loss was reported as 3.096 instead of 2.893.

**Cause.** The second call replaced `sys.path` and `sys.modules` while the first still evaluated.

**Fix.** A running call reserves its import paths. Another call adds its own, and is refused if one name then has two files, or if a loaded
module was edited. Python has one `sys.modules`, so only another process can run such a job.

**Cost.** Concurrent jobs whose directories share the name of an unused module are refused too.

## 194: a restarted worker trained edited source

**Found by** an independent, model-run check of the clients.

**How it showed.** ReLU was changed to Tanh in `model.py` during a run, and one worker was killed. That stage went on with Tanh, while
checkpoints were scored with ReLU.

**Cause.** Each forked worker imported the file again, and only tensor names and shapes were compared.

**Fix.** The supervisor keeps the bytes of the modules that its launcher loaded, and its workers import those. The job record has a digest
of the syntax tree of the factory's module and of each module that defines a layer. A machine or monitor with another one is refused. A
resume adopts the edit, since that is how a user repairs a model, and says so.

**Cost.** The machines of a job need the same model source, apart from comments and formatting. Between machines, modules without a layer
are not compared, because they may hold a machine's paths.

## 201: an export redirected later evaluations

**Found by** an independent, model-run check of the clients. The fix of bug 99 caused it.

**How it showed.** After `kinetic checkpoint` in another project's directory, `evaluate` imported that project's `model.py`, with exit 0.

**Cause.** The export replaced the allowlist's import paths with its own working directory, although it imports nothing.

**Fix.** It only adds missing entries. **Test.** `test_export_from_another_directory_does_not_redirect_evaluation`. **Cost.** None.

## 211: an edit during the start reached only the workers

**Found by** an independent, model-run attempt to break the fix of bug 194.

**How it showed.** `model.py` was edited while `train` checked the job. The workers trained the new source, and checkpoints were scored with the old.

**Cause.** The supervisor read the files again, long after the launcher had imported them.

**Fix.** The launcher sends their contents, and starts no worker if one was edited since its import.

**Test.** `test_edit_during_the_checks_starts_no_worker`. **Cost.** Such a start must be repeated.

## 215: a restore made `evaluate` import another project's module

- **Found by** an independent, model-run check of the first fix of bug 178. It was never released.
- **Symptom.** The first project's checkpoints scored 0.889 instead of 0.740.
- **Cause.** That fix replaced their allowlist entry.
- **Fix.** It is undone; see `bugs-checkpoints.md`.
- **Test.** The last assertion of `test_recovery_command_works_for_a_checkpoint_from_another_account`.
- **Cost.** Not measured.

## 218: concurrent calls shared a module of a namespace package

**Found by** an independent, model-run attempt to break the fix of bug 193.

**How it showed.** Two threads' jobs each had `models/network.py` without `__init__.py`, and the first was scored with the second's code.

**Cause.** `pkgutil.iter_modules` omits namespace packages.

**Fix.** Directories of the same name are compared at any depth. **Test.** `test_concurrent_calls_conflict_in_a_namespace_package`. **Cost.** None.

## 219: an edit behind a package's re-export was accepted

**Found by** an independent, model-run attempt to break the fix of bug 194.

**How it showed.** The factory was re-exported by `__init__.py`, and its layers subclassed `nn.Sequential`. A machine with an edit joined.

**Cause.** Only the named module, and modules with a `forward` of their own, were compared.

**Fix.** The module that defines the factory is compared too, and so is each that has a class with `forward` or uses `nn`.

**Test.** `test_model_source_has_the_factory_and_every_module_with_layers`. **Cost.** None.

## 236: remote code counted as edited

- **Found by:** An independent, model-run attempt to break earlier fixes.
- **Symptom:** The first start of a model with `trust_remote_code=True` was refused. The fix of bug 211 introduced this.
- **Cause:** `transformers` writes a module and loads it by its path, so no import time was recorded.
- **Fix:** Only modules that were imported by name can refuse a start. Workers never used the frozen source of the others.
- **Cost:** An edit to a module that is loaded by its path does not refuse a start.

## 244: Evaluations read a configuration file that was edited during the run

**Found by** an independent, model-run check of recipes.

**Symptom.** After an edit of `hparams.json`, a sound run reported a loss of 3.21 instead of 2.45, and exited 1.

**Cause.** Since the fix of bug 73, each evaluation calls the factory. So does a restarted worker, which trained the edited model. The
evaluator's own process also imported edited source.

**Fix.** The check at start keeps the configuration files that the factory reads. Later calls, also in the workers and the evaluator's
process, read copies of those that have changed. That process also gets the frozen sources. The contents are not stored, because they may hold secrets.

**Cost.** Up to 4 MiB a process, and an audit hook in the one that checks the job. Machines do not compare these files.

## 246: a machine with an edited loss module joined

- **Found by:** An independent, model-run attempt to break earlier fixes.
- **Symptom:** The last stage trained with another loss, and the job ended at an accuracy of 0.04.
- **Cause:** Only modules with a layer or the text `nn.` were compared.
- **Fix:** Every user module that the factory's module imports, also indirectly, is compared. In one without a layer, strings
  with a slash and assignments to names such as `DATA_DIR` do not count, because they may be one machine's paths.
- **Cost:** Other settings that differ between machines must come from the environment.

## 257: `evaluate` scored an edited model

- **Found by:** A model-run check of the data leads.
- **Symptom:** After ReLU was changed to Sigmoid, `evaluate` exited 0 without a message.
- **Cause:** It did not compare the job's source digests.
- **Fix:** Edited source must reproduce the checkpoint's recorded loss, or be selected with `--job`. Refusing every edit
  would also refuse a new metric. If the factory's held-out examples have changed too, as for a test set, no loss can be
  compared, and a warning names the modules.
- **Cost:** One more evaluation after an edit. A checkpoint without a recorded score then needs `--job`. Checkpoints of 0.3.0
  have no digests.

## 258: layer modules on `PYTHONPATH` were not compared

- **Found by:** A model-run check of the data leads.
- **Symptom:** The job record had no digest of them.
- **Cause:** Only the job's directory and the working directory were searched.
- **Fix:** See bug 246. Directories with a `.dist-info` entry hold installed libraries, and are left out.
- **Cost:** A start parses those modules.

## 272: a module that was rewritten unchanged refused the start

- **Found by:** An independent, model-run attempt to break earlier fixes.
- **Symptom:** A factory that calls `to_folder` of `torch.fx` was refused at every start. The fix of bug 211 introduced this.
- **Cause:** No digest existed from the time of the import, so any new change time counted.
- **Fix:** The digest is taken at the import.
- **Cost:** Each user module is read once more.

## 278: another Python version changed the source digests

- **Found by:** A model-run check of the data leads.
- **Symptom:** Of 519 unedited files, 56 had other digests under Python 3.12.3 than under 3.11.7.
- **Cause:** The output of `ast.unparse` depends on the version.
- **Fix:** The tree's nonempty fields are hashed. All 519 digests agree under 3.11.7, 3.12.3 and 3.13. Digests of the earlier
  kind are still accepted.
- **Cost:** None measured.

## 328: evaluations used an edit of source that the factory loads by path

- **Found by** an independent, model-run check of the fix of bug 236.
- **Symptom.** `train` reported a held-out loss of 3.08 for a model that has 2.63, and exited 0. It was never released.
- **Cause.** Each evaluation calls the factory, and only imports by name were frozen.
- **Fix.** The snapshot of bug 244 also holds the Python files outside the installed libraries that the factory opens or executes.
- **Cost.** They share the snapshot's 4 MiB, after the configuration files. Machines do not compare them.

## 331: `evaluate` scored another model after an edit of its configuration file

- **Found by** an independent, model-run check of the clients.
- **Symptom.** After the activation in `hparams.yaml` was changed, it reported 2.628 instead of 2.606 without a message.
- **Cause.** The check of bug 257 covered only modules.
- **Fix.** The job records the digests of the first 64 files of the factory's snapshot, and an edit of one gets the same check.
  Always comparing the loss was rejected, since another device's rounding would then refuse an unedited model.
- **Cost.** One more evaluation after such an edit, or `--job` if the checkpoint has no score. Files are known by absolute path.

## 334: a machine with edited source outside the job's directory could join

- **Found by** an independent, model-run check of the fixes of bugs 246 and 258.
- **Symptom.** The job completed with an accuracy of 0.02.
- **Cause.** A package from `pip install -e` was not found in `sys.path`, and a dynamic import counted only in the job's directory.
- **Fix.** The import system locates such a package. A module with a layer counts if the factory's call has executed it (see bug 346).
- **Cost.** More modules must match.

## 336: regenerated comment

- **Found by:** An independent, model-run check of earlier fixes.
- **Symptom:** A factory that regenerated a module with a timestamp in a comment was refused at every start.
- **Cause:** The search for edited modules compared raw bytes.
- **Fix:** Sources that differ are compared as tokens, without comments.
- **Cost:** A process keeps the source of the user's modules in memory.

## 337: recompiled module

- **Found by:** An independent, model-run check of earlier fixes.
- **Symptom:** A notebook scored the old source of an edited model, 3.08 instead of 2.81, after another process had imported it.
- **Cause:** The fix of bug 168 took the bytecode file's time for that of this process's import.
- **Fix:** That part is undone. An import before Kinetic's own counts as being as old as the process.
- **Cost:** The open part of bug 168 now also applies with bytecode files.

## 342: evaluations failed once a file that the factory loads was deleted

- **Found by** an independent, model-run check of the clients.
- **Symptom.** `best` stayed at the first checkpoint, and `train` exited 1. It was never released.
- **Cause.** Since the fix of bug 73, each evaluation calls the factory.
- **Fix.** If that call fails, the evaluation reuses the previous model, after a training pass that renews its layers' caches.
- **Cost.** The model stays in memory between evaluations, as in 0.3.0, and twice during a build. A worker that restarts still
  needs the file, also as in 0.3.0.

## 345: evaluations used an overwritten file that the factory loads

- **Found by** an independent, model-run check of the fix of bug 342.
- **Symptom.** After `mean.npy` was overwritten, `train` reported a loss of 3.16 instead of 2.63. It was never released.
- **Cause.** Like 244, 328 and 342, it came from calling the factory for each evaluation. The snapshot holds only text files.
- **Fix.** An evaluation reuses the previous model once one of the last 64 files that the factory has read is changed. Always
  reusing it was rejected, because a cache that no training pass renews would bring back bug 73.
- **Cost.** Up to 64 paths in the job record.
- **Second fix.** A restarted worker and `evaluate` still read the new file, as in 0.3.0. The snapshot now also holds 4 MiB of binary
  files, including those of `load_file` of `safetensors`, but none that the factory itself rewrites. Larger ones have a digest of their
  first 4 MiB, so `evaluate` refuses a changed file of any size that gives another loss than the recorded one.
- **Its tests.** `test_new_process_ignores_an_overwritten_file_that_the_factory_loads` and
  `test_evaluate_refuses_only_a_binary_file_that_changes_the_recorded_loss`.
- **Its cost.** Up to 4 MiB more a process, which each call of the factory compares with the files.
- **Still open,** as `xfail` rows of the first test. A larger file can be gigabytes of weights, so a restarted worker only warns of its
  change. A refusal would fail a sound job whose saved tensors replace those weights. Other native readers raise no audit event, and
  a name such as `safe_open` that a module has imported cannot be replaced.

## 346: a data module with one machine's paths was refused

- **Found by** an independent, model-run check of the fix of bug 334.
- **Symptom and cause.** The first fix of bug 334 compared every loaded module in `PYTHONPATH` that has the text `nn.`.
- **Fix.** Only those that the factory's call executes count, and their paths may differ.

## 348: evaluations used an edited TorchScript function

- **Found by** an independent, model-run check of the fix of bug 328.
- **Symptom.** `train` reported a loss of 3.10 instead of 2.58.
- **Cause.** TorchScript reads the source of a file that is loaded by path through `linecache`, which the snapshot does not redirect.
- **Fix, test and cost.** See bug 345, whose open part includes such source.

## 350: a factory that set its own seed no longer learned

- **Found by** an independent, model-run check of the fix of bug 52.
- **Symptom.** A CTC model whose factory calls `torch.manual_seed` stayed on the blank plateau, and exited 1.
- **Cause.** That fix turned normalization off unless every matrix changed with `training.seed`.
- **Fix.** Normalization and the row count follow a separate property, `has_trained_weights`. It is true for `model.initial_weights`, or if
  over a third of the matrices, and not one alone beside others, have a singular value 15% above what independent values give.
  Trust in the head still follows the seed.
- **Measured.** The case ends with the same weights as before the fix of 52, byte for byte. Of wav2vec2's 82 matrices, 66 count as trained,
  and none after a random initialization. For Whisper tiny they are 60 and 1 of 69. Their fine-tuning was not run again.
- **Tests.** `tests/unit/test_fine_tuning_steps.py`. Its pretrained model was a seeded random one, and is now really trained.
- **Cost.** 0.4 s at start for wav2vec2. Weights that training has barely moved, or a pretrained part with at most a third of the
  matrices, are normalized as in 0.3.0. A seeded model still waits for true gradients.

## 360: evaluations used overwritten statistics in a safetensors file

- **Found by** an independent, model-run check of the fix of bug 345.
- **Symptom.** `train` reported a loss of 3.12 instead of 2.63. It was never released.
- **Cause.** Native code opens that file without an audit event.
- **Fix.** A new model is used only if its unsaved tensors have the shapes and sums of the first one's.
- **Cost.** One traversal of the model's objects for each evaluation.

## 368: a dynamically imported layer could name another file on one machine

- **Found by** an independent, model-run check of the fix of bug 346.
- **Symptom.** A machine with other statistics joined, and the job ended at a loss of 2.01 instead of 1.30.
- **Cause and fix.** That fix ignored the paths of every dynamically imported module. They now count if it has a layer's class.

## 369: a cache that all models share made evaluations reuse one

- **Found by** an independent, model-run check of the fix of bug 360.
- **Symptom.** With a global cache of masks and filters in an `OrderedDict`, `train` reported a loss of 1.39 instead of 0.30.
- **Cause.** The masks made every new model differ from the first, and only plain dictionaries were restored.
- **Fix.** A new model is also used if it equals the previous one as that is now. Ordered and default dictionaries are restored.
- **Tests.** `test_a_cache_that_models_share_does_not_make_an_evaluation_reuse_its_model`, and that of bug 370.
- **Cost.** A second traversal for each evaluation.

## 370: evaluations used overwritten statistics in a NumPy array

- **Found by** an independent, model-run check of the fix of bug 360.
- **Symptom.** A healthy run reported a loss of 1.37 instead of 0.29, and exited 1.
- **Cause and fix.** Only tensors were compared. Arrays, NumPy scalars and floats are too now.
- **Test.** `test_reused_model_has_its_first_array_and_no_ordered_cache` and
  `test_evaluation_keeps_a_number_from_a_file_that_native_code_reads`.
- **Cost.** Evaluations reuse a model that holds a timestamp, as 0.3.0 reused every model.
- **Open,** as a part of bug 345 with an `xfail` row: integers and strings are not compared, since ids differ in every model.

## 380: a dynamically imported layer's own imports were not compared

- **Found by** an independent, model-run check of the fixes of bugs 362 to 368.
- **Symptom.** A machine with another activation joined, and the model had an accuracy of 0.008.
- **Cause and fix.** The imports were followed before that layer was added. The order is reversed.
- **Cost.** More modules must match.

## 388: the imports of a dynamically imported builder were not compared

- **Found by** an independent, model-run check of the fix of bug 380.
- **Symptom.** A module built its layers in a function, with a slope from another module. A machine with another slope joined, and
  the model had an accuracy of 0.
- **Cause and fix.** Imports were followed only from modules with a layer class. They are now followed from every executed module
  with a layer.
- **Failed attempt.** Following them before the strict comparison was chosen also compared their paths, as in bug 346.
- **Cost.** More modules must match, as with a static import.

## 395: a touched file made evaluations keep a cache in a list

- **Found by** an independent, model-run check of the fix of bug 359.
- **Symptom.** `train` reported a loss of 0.97 instead of 0.30. It was never released.
- **Cause.** A new modification time made evaluations reuse their model, and only its dictionaries were restored.
- **Fix.** A file that equals its snapshot is unchanged. A layer's lists are restored too, as are nested lists and dictionaries.
- **Cost.** What an evaluation appends to a layer's list is discarded afterwards.

## 422: `np.loadtxt` and `tarfile` read a changed file despite its snapshot

- **Found by** an independent, model-run check of the fix of bug 345.
- **Symptom.** A restarted worker trained on overwritten statistics, without a warning.
- **Cause.** Those modules capture `open` on import, and `torch.load(mmap=True)` maps the path in native code.
- **Fix.** Their functions are redirected too, once a file has changed. Any other opening of that file in Python causes a warning.
- **Test.** `test_new_process_ignores_an_overwritten_file_that_the_factory_loads`, whose row for `io.FileIO` stays open as a part of bug 345.
- **Cost.** An audit hook in a worker that starts after such a change.

## 423: a deleted optional file failed a factory that maps it

- **Found by** an independent, model-run check of the fix of bug 345.
- **Symptom.** A restarted worker failed with "unable to open file". It was never released.
- **Cause and fix.** The snapshot made the file exist, but `torch.load(mmap=True)` mapped the original path. It now maps the copy (bug 422).
- **Test.** The row with `mmap=True` of `test_new_process_ignores_an_overwritten_file_that_the_factory_loads`.

## 430: a snapshot had only the last 64 binary files

- **Found by** an independent, model-run check of the fix of bug 345.
- **Symptom.** A restarted worker trained on overwritten statistics that the factory loads before 1,000 small files.
- **Cause and fix.** The job record's limit on paths also applied to the snapshot. Only its size limits it now.
- **Cost.** Each call of the factory compares all those files.
- **Open,** as a part of bug 345 with an `xfail` test: `evaluate` has the digests of 64 files, since the job record must fit one request to etcd.

## 431: the check of a file's position rewound a compressed file

- **Found by** an independent, model-run check of the fix of bug 78.
- **Symptom.** A layer that reads lines from `gzip.open` got its header again, and raised its own error. It was never released.
- **Cause and fix.** The lines of the compressed bytes were counted. They are now counted through the layer's own file object.
- **Cost.** The check reads such a file about four times.

## 447: a second import lost a database package's configuration

- **Found by:** An independent, model-run check of recipes.
- **Symptom:** The job trained on targets of a tenth of their magnitude, and exited 0.
- **Cause:** The fix of bug 90 imported the package again without the module that configures it.
- **Fix:** The factory's sibling modules are always imported again too. The first, middle and last example of each split
  must equal those of the first import, where this thread can read them. Otherwise the next referrers are added, and the job
  is refused if none is left.
- **Cost:** Twelve more reads for such a corpus.

## 456: a changed link or directory bypasses the factory's snapshot (open)

- **Found by** an independent, model-run check of the fix of bug 345.
- **Symptom.** A restarted worker's factory read other values after a link was retargeted, or a listed file deleted.
- **Cause.** The snapshot has the contents of paths, but not the results of `resolve` or `glob`.
- **Not attempted.** It would have to replay every query of the file system, including those of imports.
- **Test.** `test_factory_finds_the_same_file_after_its_directory_has_changed`, an expected failure.

## 458: a second import fails on an unrelated sibling module (open)

- **Found by** an independent, model-run check of the fix of bug 447.
- **Symptom and cause.** Every sibling is imported again, and one that registers a PyTorch operator refuses the job. Release 0.3.0 trained it.
- **Failed attempt.** Importing only the database's packages again trained that job, but caused bug 465 and was undone.
- **Test.** `test_second_import_leaves_out_a_sibling_that_can_be_imported_only_once`, an expected failure.

## 465: a second import lost a configuration of some examples

- **Found by** an independent, model-run check of the fix of bug 458.
- **Symptom.** The targets' magnitude was 0.77 instead of 2.92, and the job exited 0.
- **Cause and fix.** Six compared examples did not show that a sibling was needed. That fix is undone, so the job is refused.
- **Test.** The strict expected failure of bug 458 requires the refusal.
- **Cost.** Bug 458 stays open.
