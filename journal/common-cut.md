# Exact replays under `backprop`, and cuts that delay no stage

This closes bugs 49, 56 and 265. The `bug-N` files have the earlier attempts.

## Problem

Stages save their steps independently. A stage that repeats step t needs every other stage's weights of step t, and a stage
that restarts has only its saved step. The fixes so far covered one case each: weights kept in memory, requests to every
follower, the use of a received gradient before a restart, and a drain at exit. Four `xfail` tests showed the rest.

## Options

| Option | Result |
|---|---|
| Save every step's weights in the version file | Measured earlier: files grew from 3 to 81 MiB, and a job took 187 s instead of 118 s. |
| Commit every step in lockstep | Not built. Each step would wait for a commit, which takes seconds for a large stage. |
| Keep the weights in unsynced local files | Not built. It covers neither a power loss nor a replaced machine. |
| Two-phase commit: a version is saved once all stages have it | Not built. It changes what "saved" means, and the recovery, the repair and the audit would each need a prepared state. |
| Roll every stage back to a common cut | Not built. It discards steps that were confirmed as saved. |
| **Recompute from a common cut, and then continue from the saved version** | Chosen. It needs no new durable state: pins are already repaired and audited. |

Any solution must be able to produce each stage's weights for all steps since the slowest stage's saved one. Unless they are
all stored, they must be recomputed from a step that every stage has.

## What went wrong on the way

- **Completion.** On paper, a batch that was complete downstream was never sent again, so a recomputing stage would wait for it for
  good. Batches are therefore complete only below the common cut, and a replay of such a batch runs no pass.
- **Stale cuts.** After a recovery of the store, two stages recomputed from a cut whose batches the first stage had recorded as complete
  (seeds 631 and 1301). The complete prefix now raises the cut.
- **The last commit.** A new first leader marked the batches below the cut as complete without scheduling a commit, so four seeds (777, 1729, 1781 and 1815)
  never finished.
- **The simulator missed one fault.** A real disk refuses to serve a version older than its newest acknowledged commit, and a pin is one.
  The first real resume waited for the timeout and ended at a held-out accuracy of 0.0962 instead of 0.0961. Loads now say that they are of a pin.
- **The checker** assumed that a step starts at a multiple of the step size, which a restore with another size breaks.

The simulator required exact gradients only in scripted tests and fault-free runs. It now requires them in every run, except after a resume of an
old format or the loss of a pin.

## After a loss of the store

Only the store listed the pins (bug 520). Under `backprop`, the fenced survey now also reports every file that has applied exactly the batches
below its `pinned_cut`, in a field that the selection of versions does not read. Other rules read no further file.

| Choice of the cut | Result |
|---|---|
| The lowest `pinned_cut` of the selected versions | Rejected on paper: another stage may have missed that cut after a failover. |
| The highest cut of which every stage has a file | Rejected on paper: a stage that missed it may have an unacknowledged file of it. |
| A list of pins in each version's state | Exact, but not built: it changes the format and every commit. |
| **The highest cut whose files are provably ancestors, or else the lowest** | Chosen. The newest file of a version's own `pinned_cut` is one, and so is any file with a successor in its term. |

The fallback can still take an unacknowledged file. That has the same steps from the same weights, and differs only in the order of sums.
A found pin lists only the disks that have reported it, and the new leader repairs it (seed 2472). A copy during the recovery would have to name the
new commit as confirmed, which deletes older files before the store lists the pin.

The stricter checker was run on `backprop` seeds alone, and seed 567 failed without any recovery. Between its claim and its own first sync, a
new leader ran a replay with the previous term's newest weights, of a step that was rolled back. It now waits for that sync.

## Without a copy of the pin

Three paths still repeated steps with newer weights (bugs 520, 570 and 584).

| Path | Cause | Now |
|---|---|---|
| A leader cannot load its pin | It gave up after 10 failure timeouts, with a warning. | It waits, follows the common cut meanwhile, and names the remedy. |
| A recovery finds no common cut | It left the cut unset, which meant "use the newest weights". This included every first resume of an old format. | That is a risk, which needs `--accept-loss`. |
| Seed 120507 | In a restored run the first stage had saved nothing, so the recovery looked for the initial cut at batch 0 instead of the checkpoint's. | Each version records its run's initial cut. |

The common cause was a fallback: `WeightsHistory` returned the newest weights for any step that it lacked. It now does so only below
`CommitRecord.inexact_cut`, so a further gap would stall the job and not change its result. The simulator requires exact gradients in every run until its operator has consented.

| Option | Result |
|---|---|
| End the wait once every listed disk has answered | Rejected: it is as inexact as the timeout. |
| The waiting leader starts a recovery itself | Rejected on paper: the restart discards the other stages' unsaved steps, which may be about to make the next cut common. |
| Recompute from any older common pin, such as a checkpoint's | Only cuts whose batches are still incomplete are used. The weights since an older one may exceed any buffer. |
| Consent for one recovery only | Built first, and failed on real processes: `kinetic train` recovers again after `kinetic recover`, and asked again. The commit records now keep it. |

## Samples

An evaluation needs a cut too. The earlier attempt used checkpoint requests, which announced checkpoints and displaced their pins. A sample
now has its own id in the control record, and its pin lasts until the monitor clears that. Under `delayed` the pipeline still drains at a cut.

## Snapshots wait, stages do not

A stage that reached a cut during a commit waited for that commit. Samples and the cuts of `backprop` would have made that frequent, and it was why
slow commits thinned out the advance cuts. The snapshot is now taken at once and queued. Advance cuts keep their average rate, with a burst
of up to 24. The queue holds at most 10 failure timeouts of commits, and one more, because an exit must complete it.

The second half of bug 265 came from a rule that overlapping exports get distinct cuts. No promise needs that, so the rule was deleted.

## Measurements

Steps of `backprop` in 40 simulated seconds, with 3 stages of one replica and passes of 20 ms:

| Case | 0.3.1 | Now |
|---|---|---|
| Defaults | 303 | 303 |
| `fsync` of 0.5 s | 305 | 306 |
| 12 stages | 75 | 75 |
| A buffer of 20 versions | 305 | 284 |
| A buffer of one batch, and so 2 versions | 182 | 109 |

A small buffer is the cost: the first stage waits until a cut is common. The default buffer holds at least 16 versions, and 2 more for each stage.
The rate of real processes was not compared, because the machine was too busy. A dense job that was killed three times, and a PyTorch job that
was killed in a backward pass, ended with the bits of an uninterrupted one. Back-to-back samples with an `fsync` of 1 s cost under 1% of the simulated steps.

## The rules of release 0.4.0

| Part | Rule |
|---|---|
| Common cut | The first stage places a cut in every commit period, and publishes the newest that all stages have pinned. A batch is complete once it precedes that cut. |
| History | Each leader keeps its weights of every step from the common cut on, on disk above the spill threshold. Followers keep those that fit, and request the others from it. |
| Bound | The first stage issues only the steps whose weights fit in half of every stage's `buffer_bytes`, or those up to the next cut. A cut takes one to two seconds to become common, so a buffer of fewer steps than that slows the job. |
| Recomputation | A new leader that lacks some of the history starts from its pin of the common cut, and recomputes the weights as the chain replays those steps. It saves nothing meanwhile, and then continues from its saved version, which it holds in memory. |

A recovery of the store finds the common cut and its pins on the disks (`protocol/recovery/common_cut.py`). A leader waits for a copy of
its pin for any length of time, unless the common cut passes it. A replay uses newer weights only after the operator has
[accepted that](../docs/recovery.md#when-backprop-waits), and only until the common cut reaches the newest step that was then saved.
