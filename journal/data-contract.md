# A contract for data, checked on a sample

## Problem

Release 0.3.1 promised that no worker ever trains on an edited example. Each start on each machine read epoch 0 (three times for
a new job), then read every example alone for a table of digests, and each worker compared every microbatch with that table. An
augmented example had to be read again with the table's seed, and with `set_epoch` twice more. A data set bound to a thread got its
own thread, and its modules were imported a second time (bugs 90, 447, 458, 465).

`python -m benchmarks.data_checks`, CPU time on one core of a machine with a load of 60 to 120:

| Examples | 0.3.1: ms a microbatch | Checks | Start of job + worker, s | Now: ms | Checks | Start |
|---|---|---|---|---|---|---|
| 2,000 in memory | 2.1-2.7 | +21% | 1.6 + 0.2 | 1.5-2.0 | +3.2% | 0.3 + 0.1 |
| augmented | 195-215 | +6,205% | 5.1 + 0.3 | 2.8-3.0 | +3.1% | 1.9 + 0.1 |
| 100,000 in memory | 2.3 | +21% | 74 + 3.6 | 1.6-2.2 | +2.6% | 4.5 + 0.4 |
| augmented | 70-103 | +3,859% | 81 + 5.1 | 2.4-2.9 | +3.3% | 6.9 + 0.4 |
| 300 from files | 4.4-4.9 | +11% | 1.5 + 0.6 | 4.6-6.1 | +3.4% | 1.1 + 0.3 |
| augmented | 50-80 | +1,178% | 8.0 + 0.6 | 6.2-6.5 | +2.8% | 5.0 + 0.5 |
| 15,000 from files | 5.4-5.7 | +12% | 35 + 6.1 | 6.1-6.2 | +2.8% | 11 + 1.1 |
| augmented | 55-64 | +1,015% | 52 + 7.7 | 6.4-8.3 | +3.2% | 16 + 1.0 |

The machine's speed drifted by up to 50% between rows, so compare the percentages, which come from readers that take turns, and not
the milliseconds of the two releases.

## Decision

An example depends on its index, epoch and seed, and files stay unchanged. The process that creates or resumes a job keeps the
digest of epoch 0, unchanged, so earlier runs still resume and still refuse one edited example. Everything else uses the sample.

A worker's periodic check reads one microbatch of the sample, the current one with another seed, and the current one again. The last
read serves three purposes: it finds an unseeded or in-place augmentation, it bears the cost of returning to the current epoch, and it
proves that the check's own `set_epoch(0)` changed nothing. Without it, `if epoch == 0: on; if epoch == 5: off` would silently get its
augmentation back.

## Options that were rejected

- **A budget of 1% of the worker's time alone.** Where loading is a tenth of a worker's time, that is 10% of loading. The checks now also
  wait for 25 times their cost in loading time.
- **Watching the modification times of shards.** It is cheap, but it was a second mechanism with its own field in the job record, and
  it answered a `touch` by reading all data in a pass.
- **Checking later epochs on their own microbatches.** An in-place mask that is seeded by the epoch is idempotent, and shows only when the
  same example is read in epoch 0 again. So the later epochs read the sample's examples.
- **Setting at most 128 later epochs.** `if epoch == 290` in a job of 300 was missed. All epochs are set if that takes under 5 s.
- **One compute thread for each read.** It cost a scan of the thread pools. The processes that compare data now have one thread anyway.
  A run of 0.3.0 whose labels depend on the thread count needs `data.verify_values = false` to resume.

## Wrong guess

The first benchmark timed each reader for 2 s in turn. It showed the checks at -9.6% to +5.9%, which was the machine's drift.
Taking turns at each microbatch gave 2.6 to 3.4%. That is above the 1% of a worker that only loads, because the other two readers count
as its passes.

## Evidence

- The recipe, attention and CTC examples have the same fingerprint, digest, batches and held-out loss after 40 steps in one process
  as in 0.3.1, both as new jobs and when resumed from that release's job record.
- The 71 tests of 0.3.1's `test_data_digest.py` were run on the new code, and 25 failed: 20 edit an example during a job or on one
  machine, 3 mask one example in place where the sample does not look, and 2 depend on the thread count. `test_contract_data.py` has each
  kind beside a plain `DataLoader`.

## The checks of release 0.4.0

| Process | Reads | Refuses |
|---|---|---|
| The one that creates, resumes or restores a job | Epoch 0, once, on all cores if that takes over 20 s | Other training data than the job's, even one edited example |
| | A factory's sample three times; with `set_epoch`, also in up to 128 later epochs | An example that differs between reads, or depends on earlier calls of `set_epoch` |
| A machine that joins, and a first-stage worker that starts | The sample | Another sample, count of examples, lengths or tokens |
| A running first-stage worker | One microbatch of the sample at a time, and a factory's current one again: within 1% of its time and 4% of its loading time | The same faults, by stopping the job |

So an edit outside the sample, during a run or on one machine, is trained on, and only a resume that reads it refuses it. Put data
that must not change on a read-only mount.

A factory's floats may differ by rounding. An invalid example may change if it keeps its length, so that you can repair the one on
which a job failed. With more than 4,096 of them, each of the 128 compared blocks that held one may change. A worker or a resume
retries a read that raises an exception for 5 s.

With `data.verify_values = false`, no process reads the epoch, running workers compare nothing, only a new job checks that
examples repeat, and 5% of the sample may differ.

`evaluate` compares the held-out examples with those of the job. If they have changed, it compares all training data, and refuses
if that has changed too.

**Checks,** with `python -m benchmarks.data_checks RECORDINGS` on one busy core: CPU time in ms a microbatch of 64 frames from memory, or of
about 16 WAV files as spectrograms. The range is that of three rounds, in which the three readers take turns. Augmentation is
noise with `set_epoch`.

| Examples | Plain `DataLoader` | Kinetic | Over `verify_values = false` | Start of a job + a worker, s |
|---|---|---|---|---|
| 2,000 in memory | 0.56–0.70 | 1.53–1.95 | 3.2% | 0.3 + 0.1 |
| The same, augmented | 1.46–1.57 | 2.76–3.02 | 3.1% | 1.9 + 0.1 |
| 100,000 in memory | 0.57–0.78 | 1.63–2.16 | 2.6% | 4.5 + 0.4 |
| The same, augmented | 1.30–1.55 | 2.41–2.87 | 3.3% | 6.9 + 0.4 |
| 300 from files | 3.64–4.82 | 4.61–6.12 | 3.4% | 1.1 + 0.3 |
| The same, augmented | 4.91–5.27 | 6.17–6.54 | 2.8% | 5.0 + 0.5 |
| 15,000 from files | 5.04–5.17 | 6.07–6.20 | 2.8% | 11.0 + 1.1 |
| The same, augmented | 5.45–7.02 | 6.36–8.30 | 3.2% | 15.9 + 1.0 |

Seeding, converting and naming the examples take the other 1 ms. A start reads one epoch, so it doubles the loading of a job of one epoch.
