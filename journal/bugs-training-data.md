# Bugs: repeatable examples and held-out data

**Common cause.** An example depended on more than its index, its epoch and the seed, or a check compared the wrong data. The
[data contract](data-contract.md) has replaced the check of every microbatch. Each entry describes the code at the time of its
fix.

## 11: repaired example

- **Found by:** The model-run `connectors` check.
- **Symptom:** A run could not resume after its invalid example was repaired.
- **Cause:** The fingerprint hashed sampled values, the invalid one included.
- **Fix:** A layout fingerprint covers no values. After a repair the full digest decides, or the tolerant sample without
  `verify_values`.
- **Cost:** Three fields in the job record. A repair must keep the length of its example.

## 12: stale measurements

- **Found by:** The model-run `connectors` check.
- **Symptom:** A new run bucketed by the lengths of an earlier corpus.
- **Cause:** The cache key came from 16 examples.
- **Fix:** A new job always measures and records the digest of the result, which is the cache key. Jobs of 0.3.0 still
  find their old entry once.
- **Cost:** Each new job measures again, and each evaluator measures the held-out split.

## 57: held out rows

- **Found by:** The model-run `connectors` check.
- **Symptom:** Marked rows went to `train`.
- **Cause:** Only the first word of a split counted, and recordings and groups did not pass theirs on.
- **Fix:** Any word counts, held-out words win, and splits are inherited.
- **Cost:** A `subset` column with only held-out names is now refused.

## 58: workers disagree

- **Found by:** The model-run `connectors` check.
- **Symptom:** Workers trained on held-out examples.
- **Cause:** Workers compared no float values.
- **Fix:** Each first-stage worker compares the sample strictly, and the whole digest if an epoch reads in 30 s.
- **Cost:** Up to 30 s at the start of a first-stage worker or guest.

## 59: changed data

- **Found by:** The model-run `connectors` check.
- **Symptom:** Restarted and joining workers trained on edited data.
- **Cause:** Only one machine read everything, and an invalid example exempted its whole block.
- **Fix:** Every machine verifies; workers verify again and watch shard files; only invalid examples are excluded. For a
  factory, the machine writes a digest of each example, and a worker compares every microbatch after reading it. If its rows have
  the table's checksums, nothing is read again. Otherwise each example is read with the table's seed.
  With `set_epoch`, a worker digests a window of microbatches in their epoch, compares the window's examples in epoch 0, and then
  compares each read with the window. That takes two calls of `set_epoch` a window.
- **Still open:** The table covers what an index reads in epoch 0 with one seed. It misses a noise file that this read does not
  open, and finds an example that a later epoch moves only when its first index is read. A run of 0.3.0 may have a `set_epoch` that
  cannot return to 0, so its later epochs are not compared. Watching files was rejected, because libsndfile and FFmpeg open theirs
  outside Python.
- **First attempt:** Workers read every example again, in epoch 0, after each training read. That passed the `xfail`
  test and caught the rest of bug 181, but slowed every job with a factory, so it was not kept. Seconds for 20 epochs on two
  cores of a loaded machine, in two runs each:

  | Data set | Without | With |
  |---|---|---|
  | 200 FLAC clips of 3 s | 26, 28 | 29, 32 |
  | 5,000 frames in memory | 13, 23 | 57, 59 |
  | The same, with a `set_epoch` of 20 ms | 18, 20 | Unfinished after 100 |

  On real processes, with an epoch of 24 s, a killed worker restarted and named the one edited example of 3,000.
- **Cost:** Each machine reads its data once at start, and a factory's twice. The table has the seconds of the data code alone,
  before and after comparing every read, in one run on one core of a loaded machine. The data is in memory, and `set_epoch` takes 20 ms.
  Each replica digests whole windows, including the other replicas' microbatches. A whole job of 20 epochs on the third data set,
  with two stages of two replicas on two cores, took 29 s, and 16 s with `data.verify_values = false`.

  | Data set | Start, before | Start, after | Later epoch, before | Later epoch, after |
  |---|---|---|---|---|
  | 200 clips of 300 frames | 1.08 | 1.25 | 0.013 | 0.022 |
  | Augmented | 0.97 | 1.07 | 0.016 | 0.144 |
  | Augmented, with `set_epoch` | 1.57 | 1.70 | 0.038 | 0.473 |
  | 5,000 frames | 0.56 | 2.05 | 0.048 | 0.067 |
  | Augmented | 0.48 | 2.01 | 0.056 | 1.796 |
  | Augmented, with `set_epoch` | 1.34 | 3.06 | 0.104 | 5.552 |

## 69: in place augmentation

- **Found by:** The model-run `connectors` check.
- **Symptom:** Masks accumulated over epochs.
- **Cause:** The check repeated one seed, and so one mask.
- **Fix:** A new job reads every microbatch twice, with another seed between, and refuses a difference.
- **Cost:** A new job reads three epochs instead of one. Not checked without `verify_values`.

## 81: test set procedure

- **Found by:** The model-run `connectors` check.
- **Symptom:** The documented way to score a test set also scored the `validation` rows, or was refused for a token of the
  original held-out split.
- **Cause:** `prepare` joined both held-out sources, and `evaluate` compared only a digest of the class names.
- **Fix:** `--validation-manifest` replaces the marked rows. The job records its class names, and `evaluate` maps labels by
  name. A held-out label that the model lacks is still refused, by name: it has no loss.
- **Cost:** The union of both sources, which the docs described, is gone. Up to 64 KiB in the job record.

## 85: shrinking cut set

- **Found by:** The model-run `known` check.
- **Symptom:** An epoch with fewer cuts than the first repeated some.
- **Cause:** A microbatch whose ranks got no cut took its neighbour's.
- **Fix:** Each microbatch first gets one cut, and the others are spread evenly. An epoch with fewer cuts than microbatches
  has one microbatch for each cut. The start searches for such epochs and records them, so workers map an id without
  iterating earlier epochs.
- **Failed attempt:** The first search ended after four equal counts, or if every count was four times the need, and did not
  call `set_epoch`. A later short epoch stopped the job. The search now covers every epoch, unless the count is constant by
  construction: nothing selects cuts, or a pass through each filter draws no random number and the corpus has no `set_epoch`.
- **Test:** `tests/unit/test_factory_labels.py`. On real processes, a job with 8 short epochs of 10 was extended to 20 and
  audited.
- **Cost:** For 50,000 cuts and 30 epochs on one core, a new job starts 0.6 to 0.8 s later with a filter by duration, and 36 to
  37 s later with a random one. A resume reuses the result. Earlier runs keep their mapping.

## 86: rare unseeded augmentation

- **Found by:** The model-run `known` check.
- **Symptom:** The job started, and its resume was refused.
- **Cause:** Only 16 examples were read twice.
- **Fix:** See bug 69.
- **Cost:** See bug 69.

## 90: thread bound data set

- **Found by:** The model-run `connectors` check.
- **Symptom:** A data set with an SQLite connection failed in the first pass or the final evaluation.
- **Cause:** It was created in one thread and read in others.
- **Fix:** The first, middle and last example of each split are read from another thread. If that fails, the factory is
  called again in a thread that then makes every read. If the connection was opened on import, that thread imports private
  copies of the factory's modules.
  That left out a connection of an installed package or of another import path. The thread now goes on to the packages that
  refer to `sqlite3`, and then to their referrers, until the corpus is readable.
- **Failed attempt:** Importing every module outside `site-packages` again included NumPy if a `.pth` file provides it, and
  NumPy refuses a second import.
- **Cost:** Twelve more reads for every corpus. For such a one, further calls of the factory, and possibly further imports.
- **Still open:** A connection that only the calling program opens is refused with that cause. No handling of threads can fix
  it: with `check_same_thread=False`, the same job failed in its first pass, because workers are new processes that do not
  have the caller's objects. If the factory opens a connection when the caller has given it none, the job trains.

## 91: infinite cut set

- **Found by:** The model-run `connectors` check.
- **Symptom:** `cuts.repeat()` hung.
- **Cause:** It was listed to its end.
- **Fix:** Its chain of sources is checked first.
- **Cost:** None measured.

## 126: job without digest

- **Found by:** The model-run operator's tools check.
- **Symptom:** A killed creator left a job without a data digest.
- **Cause:** The record was stored first.
- **Fix:** The digest is computed before the record is stored.
- **Test:** `test_job_record_has_the_digest_from_its_first_write`, which ends the creator right after that write.
- **Cost:** Machines that start together all read the data.

## 127: export without digest

- **Found by:** The model-run operator's tools check.
- **Symptom:** An early export had no data digest.
- **Cause:** See bug 126.
- **Fix:** See bug 126.
- **Test:** `test_job_record_has_the_digest_from_its_first_write`. An export copies that record.
- **Cost:** See bug 126.

## 143: evaluate other split

- **Found by:** The model-run clients and connectors check, and a model-run review of the first fix.
- **Symptom:** `evaluate` scored trained examples.
- **Cause:** It compared no data. The first fix trusted an equal fingerprint, which covers no float and so survives a new
  stratified split.
- **Fix:** The job records a digest of the held-out data. If that differs or is missing, `evaluate` compares all training
  data, or the sample without `verify_values`.
- **Cost:** Each start and each `evaluate` reads the held-out data once more. With other held-out data or an earlier
  checkpoint, `evaluate` reads an epoch. Changed shards need `--data`.

## 144: evaluate label type

- **Found by:** The model-run clients and connectors check.
- **Symptom:** A classifier was scored by squared error.
- **Cause:** The label type was not recorded.
- **Fix:** It is recorded and compared.
- **Cost:** One field in the job record.

## 149: set epoch

- **Found by:** The model-run clients and connectors check.
- **Symptom:** Parts of a long `ConcatDataset` stayed in epoch 0.
- **Cause:** The search skipped long lists.
- **Fix:** Each part has its own search.
- **Cost:** None measured.

## 163: transient read error

- **Found by:** A model-run review of earlier fixes.
- **Symptom:** One failed read while a worker verified its data stopped the job as changed data.
- **Cause:** A block with an error had no digest, which counted as a difference.
- **Fix:** A block that was valid is read again for 5 s. An error that persists is reported with its cause.
- **Cost:** An edit that makes an example unreadable is refused 5 s later.

## 164: data error advice

- **Found by:** A model-run review of earlier fixes.
- **Symptom:** A job that failed on an invalid example advised a new run at a lower learning rate.
- **Cause:** Every failure got the advice for a divergence.
- **Fix:** The worker records whether the data or the settings caused the failure, and the client then advises a repair and
  a resume.
- **Cost:** One field in the control record.

## 181: late in place augmentation

- **Found by:** A model-run tester of the recipes and data fixes.
- **Symptom:** Masks in place that `set_epoch` turned on in epoch 3 accumulated.
- **Cause:** Only epoch 0 was checked for purity.
- **Fix:** 16 examples are checked in up to 128 later epochs. A new job also checks those epochs' microbatches for up to 5 s,
  and then compares a short first epoch again. That only samples a larger job, so workers also compare every
  microbatch (bug 59), and stop the job in the epoch that changes a stored example. As there, a run of 0.3.0 is not compared after epoch 0.
- **Failed attempt:** After each training read, a worker returned to epoch 0 and compared those examples with their digests.
  With one example of 400 masked in place from epoch 3, that raised in epoch 3, before the batch was used, also for a mask that
  the epoch seeds. It needs a second read of each example and two calls of `set_epoch` for each microbatch. A correct job with a
  `set_epoch` of 20 ms, which takes 19 s, had reached 65% after 100 s (see bug 59), so it was not kept.
- **Cost:** With `set_epoch`, a start reads 64 examples for each checked epoch, and a new job takes 5 s and one short epoch longer.
  Bug 59 has the workers' cost.

## 187: `monitor` scored shards with another split

- **Found by** an independent, model-run check of the clients.
- **Symptom.** Held-out accuracy 0.90 instead of 0.09, and exit 0 instead of 1.
- **Cause.** Workers and `evaluate` compared their data with the job's; `monitor` did not.
- **Fix.** It makes the check of `evaluate` when it opens the data, and exits 1 if that fails at its start.
- **Cost.** That check, at each start of `monitor`.

## 204: A run of 0.3.0 never got the model check

**Found by** a model-run check of the operator's tools.

**Symptom.** Long after the upgrade, a resume accepted a deleted frozen layer, and the job failed in a worker.

**Cause.** Every resume copied the mark that the run's signatures were unverified.

**Fix.** A resume records each stage's commit beside unverified signatures. Once every stage has a newer one, its
leaders have loaded the saved state with those signatures, and the next resume enforces them.

**Cost.** One more read of the commit records at a resume.

## 255: a corpus in LMDB could not be evaluated

- **Found by:** An independent, model-run check of recipes and data.
- **Symptom:** `train` exited 1 with "The environment is already open in this process".
- **Cause:** A client calls the data factory several times, and keeps some results alive.
- **Fix:** If a repeated call fails because a resource is in use, unreachable results are collected. A result that is still in use is shared, and
  otherwise the call is repeated.
- **Cost:** One failed call for each further use of such a corpus.

## 256: a slow `set_epoch` ran twice for each microbatch

- **Found by:** An independent, model-run check of recipes and data.
- **Symptom:** After a resume, a job ran at 0.5 instead of 20 microbatches a second. The fix of bug 59 introduced this.
- **Cause:** A worker compared each new example as it is in epoch 0.
- **Fix:** After epoch 0, a corpus whose `set_epoch` takes over 10 ms gets only the periodic comparisons. The case runs at
  20.2 microbatches a second. Checking ahead was rejected: each replica would read the other replicas' examples too.
- **Later change:** The windows of bug 59 replaced that limit.
- **Cost:** Such a corpus is no longer compared before each first use; see bug 59.

## 259: a `set_epoch` that only turns an augmentation off

- **Found by:** A model-run check of the data leads.
- **Symptom:** `if epoch == 5: self.augment = False` was refused as an augmentation in place. With a reset in epoch 0, no
  check covered it.
- **Cause:** Dependence on earlier calls was checked only for the epochs 0, 1, 0.
- **Fix:** Each checked epoch is entered from epoch 0 and from its predecessor. The error names `set_epoch` and shows the
  remedy.
- **Cost:** Three more calls of `set_epoch` and 16 more reads for each checked epoch, after one pass of calls alone.
  If those calls would take over 5 s, only the return to epoch 0 is checked, and the error names both possible causes.

## 260: `os.chdir` in a callback redirected relative data paths

- **Found by:** A model-run check of the data leads.
- **Symptom:** The final score was of the files in the other directory.
- **Cause:** The data set opened its files lazily, in the process that runs the callbacks.
- **Fix:** The working directory is restored after each callback. `evaluate` resolves `--data` before it imports a module.
- **Cost:** A callback's `os.chdir` lasts only until it returns.

## 261: word pieces with an unknown mark counted as words

- **Found by:** A model-run check of the data leads.
- **Symptom:** With tokens such as `_the` and `ing`, `word_error_rate` equalled the token error rate. A separator such as `#`
  was not taken for a space if the tokenizer strips its text.
- **Cause:** A vocabulary without a listed mark was assumed to hold words or letters.
- **Fix:** The tokenizer decides. The token that it puts between two letters is the space. If it encodes a plain word to a
  token with another symbol, the metric needs `decode_tokens`.
- **Cost:** None measured. Shards have no tokenizer, and follow their `token_unit`.

## 262: labels that depend on rounding failed the job

- **Found by:** An independent, model-run check of recipes and data.
- **Symptom:** Unchanged BEST-RQ targets failed as "other examples". The fixes of bugs 58 and 59 introduced this.
- **Cause:** The launcher read with all threads and a worker with one, and an `argmax` differed.
- **Fix:** Data code runs with one PyTorch, BLAS and OpenMP thread in every process. A block that differs from a stored
  digest is read again with all threads, as 0.3.0 read it. A checkpoint of the case from 0.3.0 was evaluated and restored.
- **Cost:** Clients read data with one thread. Processors that round such a label differently still need `data.verify_values
  = false`.

## 302: the periodic comparison failed a run of 0.3.0

- **Found by:** An independent, model-run attempt to break earlier fixes.
- **Symptom:** A resumed run with `if epoch >= 2: self.augment = True` failed as "other examples".
- **Cause:** The comparison of bug 59 returns to epoch 0, and 0.3.0 accepted a `set_epoch` that cannot.
- **Fix:** A worker of such an earlier run stops comparing once it has called `set_epoch` for a later epoch.
- **Cost:** It does not notice an edit after that.

## 329: byte level tokens

- **Found by:** An independent, model-run check of earlier fixes.
- **Symptom:** With `##` and a newline as one token of a byte-level vocabulary, the word error rate was 0.12 instead of 0.24.
- **Cause:** One token that began with `##` made the vocabulary WordPiece.
- **Fix:** WordPiece needs more continuation pieces than tokens with a word separator. The mere presence of a separator
  cannot decide, because U+0120 is also a letter.

## 330: `evaluate` ignored `data.path` in `--job` and `--set`

- **Found by** an independent, model-run check of the clients.
- **Symptom.** It reported the training job's accuracy of 0.81 for test shards that have 0.12. It was never released.
- **Cause.** Those options were used only to name the factories.
- **Fix.** Another `data.path` acts as `--data`.

## 347: `evaluate --job ../job.toml` scored changed shards

- **Found by** an independent, model-run check of the fix of bug 330.
- **Symptom.** It reported an accuracy of 0.96 on trained clips, instead of refusing them.
- **Cause and fix.** Another spelling of the training path acted as `--data`. The paths are now resolved first.

## 403: a run of 0.3.0 with a byte-level vocabulary was refused

- **Found by:** An independent, model-run check of upgrades.
- **Symptom:** With a token such as `##-`, a resume and `--from` failed as other data. The fix of bug 329 introduced this.
- **Cause:** The fingerprint covers the token texts, and that fix changed them.
- **Fix:** The fingerprint of an earlier run covers the texts as 0.3.0 derived them. Metrics use the corrected ones.
- **Test:** `tests/unit/test_factory_labels.py`, with a fingerprint from 0.3.0.

## 420: a run of 0.3.0 on a long `ConcatDataset` was refused

- **Found by:** An independent, model-run check of upgrades.
- **Symptom:** With 300 parts whose `set_epoch(0)` changes their examples, a resume failed as other data.
- **Cause:** The fix of bug 149 calls `set_epoch` on parts that 0.3.0 had missed, and the run's digests cover the examples
  without those calls.
- **Fix:** An earlier run keeps the search of 0.3.0.
- **Cost:** Such a run, and one from its checkpoints, keeps bug 149: those parts get no call. A new job with
  `model.initial_weights` calls them.

## 439: a lazy `CutSet`'s filter ignored `set_epoch(0)`

- **Found by:** An independent, model-run check of recipes.
- **Symptom:** Epoch 0 of a curriculum trained on all cuts.
- **Cause:** The cuts of epoch 0 were listed before any call of `set_epoch`.
- **Fix:** If a lazy `CutSet` refers to the collate object, its `set_epoch(0)` is called first. Runs of 0.3.0 keep their
  cuts.
- **Cost:** One more call of `set_epoch`, whose random numbers do not depend on the job's seed. If that call changes the
  examples, a run that an unreleased version started counts as having other data.

## 457: a reused collate buffer

- **Found by:** A test written for bug 59.
- **Symptom:** If a collate function returned a view of one buffer, joined microbatches all had the last one's features.
- **Cause:** A batch shared that buffer's memory during the next read.
- **Fix:** Each training microbatch is copied when it is read.
- **Cost:** One copy a microbatch, which is included in the times of bug 59.

## 461: the comparison of microbatches rebuilt an epoch's table every 50 ms

- **Found by** an independent, model-run check of the fix of bug 59.
- **Symptom.** A job whose data set builds a table on each epoch's first read took 122 to 134 s instead of 28.
- **Cause and fix.** A window's length followed only the time of `set_epoch`. It now includes the first read after it.
- **Cost.** That job still takes 64 s (one run), because bug 59 reads its examples four times.
