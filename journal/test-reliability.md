# Test reliability

## Problem

CI failed in `test_replay.py`, which usually passes. One such test in 135 cluster tests is enough to
refuse a release.

## Method

| Method | What it found |
|---|---|
| Reading each assertion for the wait that guarantees it | The races against a job's end, the lease test, the last step of a term |
| Logging the operands of passing comparisons (pytest's `enable_assertion_pass_hook`), and the step at each kill | How close those races were |
| The cluster tests in random order, on 2 cores and with up to 10 pytest workers on 6 cores | Stale metrics, the pushback wait, the attention timeout |
| A random delay of up to 4 s after each wait in the test process | Nothing in 114 tests, after the other fixes |
| 40 simulator seeds under two values of `PYTHONHASHSEED` | Nothing: the traces are equal |

## Causes

| Test | Cause | Fix |
|---|---|---|
| Replay | It waited on `state.interim`, an encoded bitmap that is true when empty. | Decoding it was not enough: 1 of 25 stops began at K, built no backlog, and would have timed out. The test stops the stage until an interim gradient is saved. |
| Verdict | **A product fault.** A leader refreshed its metrics every two heartbeats, so the last commit could carry a loss from 0.5 s earlier. A model that collapsed in its last 40 steps then exited with 0. | The leader keeps the metrics of every step. |
| Six finite fault jobs | The kills raced the job's end. None failed, but one came at step 343 of 501 on a loaded machine. | `Job.block_completion`; see below. |
| Pushback | It waited until a stage had applied every batch of the first stage. With a step quorum, both can rest at one step with different batches. | It waits until those batches could close no further step. That alone failed again after 40 passes: a full buffer also evicts applied batches for replays, so those are subtracted. |
| Attention example | Two evaluations of 1,000 single clips, with an OpenMP thread for each contended core, passed the 180 s timeout. | 100 clips, and one thread in all tests. |
| Contention | The injector stopped on a fixed 10 ms schedule. On 2 busy cores the resumed process preempted it, and ran 45% of the time instead of 5%. The test took 16-79 s and once timed out. | Each stop is sized by the measured run before it: 13-17 s in 8 runs on the same cores. |
| Export lease | A renewal thread that stalled for 1 s would have failed it. | A controlled clock. |

## Keeping a finite job from finishing

| Option | Verdict |
|---|---|
| Longer jobs | Used before. It costs time on slow machines and still races on fast ones. |
| A small `max_unsaved_steps` | The rate then follows the disk's, and there is little to roll back. |
| A fixed step at which the job waits | A test that waits for progress there never ends. |
| A limit of 0.9 t / (t + 5 s) of the steps | Chosen. It always rises and never reaches the end. Where it binds, steps come in bursts, so a kill may find no batch in transit. |

Only the last was built.

## CI time

The wheel and git URL checks took 138 s after the tests. They now run during the main installation, and everything
before the tests takes 198 s on 2 cores. Each pytest worker had its own `PYTHONPYCACHEPREFIX` and so compiled PyTorch's
bytecode again; that and the thread limit were not timed by themselves.

The whole of `.ci/run` took 940 s, 670 s of them in the tests, on 21 cores of a 32-core machine at a load average of 140.
On all 32 cores, at a load average of 80 to 140, it took 589 s, 397 s of them in the tests.

## Two failures on an idle machine

| Test | Cause | Fix |
|---|---|---|
| The dashboard's resume events | A stage's first heartbeat was read with a newer one of the last stage, so `status` called the run stalled. | In the product: a stage that is starting in its first term makes the run "starting". |
| Long passes with two replicas | The router gave a slow replica no further batch, so only 3 of the 4 long passes were injected. | Another replica makes the missing ones, and all four cases require the full count. |

## A second search, for release 0.4.0

The cluster tests ran at 5 or 6 pytest workers on 5 cores, which is over three times the load of CI, and a full run shared its machine with other work.

| Test | Cause | Fix |
|---|---|---|
| A zone that joins | **Product**, [bug 702](zones.md#a-zone-that-joins-late-bug-702). With single replicas and tiny passes, the measured ratio of two stages' costs changed 20-fold within one run. | See there. |
| The dashboard's resume events | **Product.** A claim copies the previous leader's reports, so one stage's claim made the run look started, and the other stages' claims then looked like elections. | A run has not started while a stage has had no leader since the resume, and a claim marks its stage as loading. |
| A stop of a finished job | **Product**, [bug 710](bugs-membership-and-exits.md). | See there. |
| SIGTERM during a start | **Product**, [bug 711](bugs-membership-and-exits.md). | See there. |
| Emptied data directories | The promise checker took a pin that a recovery lists with its surviving disks for an acknowledgement with too few copies. | Such a pin needs one copy, and a simulation requires its repair. |
| The numerical audit | The tracer could not follow a transfer that is cancelled because it is late. | It restores the optimizer's method. With half of the transfers made late, 6 of 6 tests passed. |
| Kills of every process | It timed out once at a load average of 127, with a handover about every 4 s in each stage. | None. Five runs each of the old and the new code, all at once, took 131 to 143 s and 124 to 141 s. |

**Wrong guesses.** That unequal measured costs would break other tests with etcd: with the first stage's cost multiplied by 4.5, 117 of 117 passed. That the loss test
with late feedback and seed 2 is marginal: it falls by 0.053 where 0.015 is required, and two runs agreed to every digit.

**Bugs 698 and 701 stay open.** In six seeds of the test for 701, many refusals came seconds after the broken links, apparently from batches that were taken from a stalled replica and so were in two sums.
Only a separate sum for each such batch would avoid that, at the size of the weights each. It was not built, and the order of the tests was not changed either.
