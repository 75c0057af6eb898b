# 500, 504, 510, 520, 570, 912, 1070 and 1072: the job waits for the operator although nothing is lost

**Found by** the simulator and the project's checks of its promises. **Open.** Each has an `xfail` test in `tests/known_bugs/test_recovery_limits.py`, and 570 in `test_restore_limits.py`.

## Waits that a loss cannot be told from

For each of these, another history leaves the same files, records and messages on the machines that answer, and has later saved steps on silent ones. A rule that continues in the first loses them in the second. Only that of 504 was run; the others are by reasoning.

| No. | The harmless history | The other one |
|---|---|---|
| 500 | Two of three disks are destroyed, and the third admits spares. | The two are only cut off. Later etcd is emptied, and they are a quorum of the only roster that they know, so their recovery misses all steps on the spares. |
| 504 | A power failure destroys all holders but one. | The survivor and etcd are snapshots, and the others are late. `tests/simulation/test_necessary_waits.py` runs this history, and shows the loss if the job continues. |
| 510 | Two of three machines leave, and etcd is emptied before their replacements join. | They return while the third is paused, admit further disks and save steps, and are then late. Their departure was no promise to stay away. |
| 570 | etcd is emptied before the first roster, and all machines report. | These machines were cut off at the start, others took their slots and saved steps, and those are late. No disk that answers has a roster in either. |

## Other waits

| No. | Why it waits | Considered, and not built |
|---|---|---|
| 520 | Every copy of a stage's pin is gone, and no other cut is usable. The weights for an exact replay no longer exist, so continuing gives other results than `backprop` promises. | Continuing by itself, which is a wrong result without consent. |
| 912 | The copied blocks name a commit that really was acknowledged and lost. Nothing in them shows that a disk has already reported that loss. | A recovery after each move to `missed/`, whose epoch would outdate the blocks: it can itself wait for dead machines. Not copying the blocks: the audit would lose its proof. |
| 1070 | A fence must be durable, and a full disk cannot write it. | Continuing without a fence, which is what lost steps in bug 501. A preallocated state file could hold the fence, but the new commit also needs a link and a step record block. |
| 1072 | A disk has a later epoch than the store, so another store has begun a recovery. | Forcing a recovery at once. That selects the highest ids, which are the other store's even if its version is only an ancestor of the job's, so it can discard any number of steps without consent. |

The test of 1072 sets the disk's epoch directly, and does not run two stores.
