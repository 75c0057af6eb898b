# Where the time of 48 x 10 goes

The main job is 48 stages on 960 machines. The pool refused more than 500, so this is **48 x 10 on 480 one-core machines**
([settings](../benchmarks/multi_machine/large_job.toml), [faults and method](../docs/scaling.md)). It is one run, of ae0c658d. Its budget of 1 billion frames, half of the main job's, was fixed beforehand
by the time that was available. [The run of release 0.4.0](#the-run-of-release-040) was on other machines.

## The limit

| Time for 3.9 million microbatches | Seconds | How it is counted |
|---|---|---|
| Bare passes | 222 | `benchmarks.bare_passes` on every idle machine, for a stage of the same size in a chain of 16: a mean of 17,600 microbatches a second for ten replicas, from 10,400 to 23,400 |
| Today's work without any wait | 845 | The machines were 67% busy at 3,080 a second, with the tunnel and other tenants |
| **Measured** | **1,306** | From the launch until the job was complete: **5.9 times** the first row. The earlier run took 5.2 times, and the target is 3. |

| Seconds | 232 | 496 | 746 | 905 | 959 | 1,006 | 1,106 | 1,304 |
|---|---|---|---|---|---|---|---|---|
| Held-out loss | 0.203 | 0.135 | 0.114 | 0.128 | **0.067** | 0.070 | 0.049 | **0.04204** |

So 0.072 took 959 s instead of 2,360 s, or 41% of the machine-seconds. The final loss equals one process's 0.042, and is not below it.
**All of that gain comes from the loss at a given frame, and none from the rate.** [The rule of deep chains](deep-chains.md), the lower rate, the higher weight decay and the shorter schedule were not separated.

## Phases

| Seconds from the launch until | Half | 90% | The last | Why the last were last |
|---|---|---|---|---|
| A machine has built its model | 20 | 27 | 31 | Not traced. At 25 s, only 241 of 480 were replicas of their stage, and 271 standbys were active. |
| It has run a pass | 26 | 29 | 41 | Not traced |
| A stage has saved a step | 16 | 25 | 27 | By 25 s, 35 changes of leader had restarted 60,000 attempts. |
| A machine has run its last pass | 1,301 | 1,302 | 1,303 | They are in stages 46 and 47, and wait for their input. |

A step takes 49 ms at the median, 76 ms at the 90th percentile, and 128 ms at the 99th. The longest took 15 s. After the start, no sample showed saves more than 3.4 s apart.

## Until 90% of the frames were saved, at 1,180 s

| Percent of a worker's time | All | First stage | Leaders | Last stage | All, 0.4.0 |
|---|---|---|---|---|---|
| Computing: passes | 20.8 | 25.0 | 17.7 | 10.8 | 25.2 |
| Computing: sums and optimizer | 0.7 | 0.8 | 5.0 | 0.6 | 0.6 |
| Sending, with TLS | 3.2 | 2.2 | 4.1 | 2.0 | 3.3 |
| Receiving, and the protocol | 15.4 | 13.1 | 19.2 | 15.2 | 13.2 |
| Disk and store threads | 0.8 | 0.7 | 2.7 | 0.8 | 0.7 |
| Stalled: runnable or stopped | 20.2 | 12.8 | 21.9 | 15.6 | 14.0 |
| Waiting for input | 24.9 | 10.0 | 18.6 | 53.5 | 20.6 |
| Waiting for the window | 9.0 | 28.1 | 7.8 | 0 | 19.1 |
| Waiting for weights | 5.0 | 6.7 | 2.8 | 1.4 | 3.1 |

The tunnel and the kernel took 17.9% of each core, and other tenants 7.8% (0.8% in the earlier run). That overlaps the stalls and the waits. A worker sent 19.5 MB in 187 messages a second.
Two lost machines' records are missing.

## What stands in the way

1. **Messages cost nearly twice as much as computing:** 37% of a core, with the tunnel, against 21.5%. Without any wait the job would still take 3.8 times its bare passes, so no change of the coordination can reach 3.
   [batch-cost.md](batch-cost.md) found no large item left in the process, and narrower activations fail an accuracy test.
2. **The slowest stage of the moment sets the rate.** Over the run, the stages' mean use was 53 to 74%, and 63 to 71% for four fifths of them, so no lasting imbalance is left to move machines for.
   The staleness swung between 45 and 97 steps (10th and 90th percentile), as the bottleneck moved along the chain. A wider window gained nothing at 6 x 20 or 12 x 10.
3. **The injected lag no longer shows in the rate:** 3,090 a second from 42 to 70 s, before it began, and 3,080 afterwards. That reference is short, and the first 70 s under lag made about 3,400.
   The earlier run made 3,330 under lag, and another job 4,420 without. Heavier heads, other tenants and [a possible regression](takeover-at-20-replicas.md#open) were not separated.

## The run of release 0.4.0

It had the same shape, all 2 billion frames, a rate of 0.002 and a weight decay of 0.1. The lag began at 20 s, single machines lost power 18 times, four were lost, and one stage was cut off for 90 s. It is one run, of 4c77315e with drafts of d2df775b, 3a020f6f and b04c4265.

### The limit

| Time for 7.8 million microbatches | Seconds | How it is counted |
|---|---|---|
| Bare passes | 450 | `benchmarks.bare_passes` on every machine: a mean of 17,300 microbatches a second for ten replicas, from 9,000 to 28,800 |
| Today's work without any wait | 1,400 | The machines were 61% busy at 3,400 a second |
| Without lag | 1,770 | 4,420 a second, over 36 s of another job |
| **Measured** | **2,360** | From the first launch until `status` said complete: 5.2 times the first row |

### Phases

| Seconds from the first launch until | Half | 90% | The last | Why the last were last |
|---|---|---|---|---|
| A machine has built its model | 11 | 15 | 23 | Not traced. In the logs of a rehearsal, such workers had first become spares, and restarted for a slot. |
| It has run a pass | 13 | 15 | 25 | Mostly the same machines |
| A stage has saved a step | 13 | 25 | 26 | A rollback: about 50 changes of leader restarted 170,000 attempts |
| A machine has run its last pass | 2,355.3 | 2,355.7 | 2,356.0 | They are in stages 44 to 47, and wait for their input |

So the long tail is 10 s at the start and under 1 s at the end. A step takes 41 ms at the median, 70 ms at the 90th percentile, and 128 ms at the 99th. The longest took 14 s.

### Until 90% of the frames were saved, at 2,100 s

| Percent of a worker's time | All | First stage | Leaders | Last stage | All, without lag |
|---|---|---|---|---|---|
| Computing: passes | 25.2 | 29.9 | 20.2 | 14.2 | 31.9 |
| Computing: sums and optimizer | 0.6 | 0.7 | 4.5 | 0.6 | 0.8 |
| Sending, with TLS | 3.3 | 2.6 | 4.1 | 1.9 | 3.9 |
| Receiving, and the protocol | 13.2 | 12.3 | 16.5 | 12.9 | 14.4 |
| Disk and store threads | 0.7 | 0.7 | 2.3 | 0.8 | 0.5 |
| Stalled: runnable or stopped | 14.0 | 11.6 | 17.5 | 11.6 | 15.1 |
| Waiting for input | 20.6 | 5.4 | 17.4 | 56.9 | 10.5 |
| Waiting for the window | 19.1 | 32.4 | 16.0 | 0 | 16.7 |
| Waiting for weights | 3.1 | 2.5 | 1.4 | 1.1 | 6.1 |
| Waiting at the lead limit | 0.2 | 1.9 | 0.1 | 0 | 0 |

Other processes and the kernel, mostly the network's tunnel, took 16.8% of each core, and other tenants 0.8%. That overlaps the stalls and the waits. The wait for disks was under 0.1%.
A worker sent 21 MB in 200 messages a second. `benchmarks.multi_machine.time_use` recorded this in every worker, at a cost that was not measured. Four lost machines' records are missing.

### What stands in the way

1. **Messages and the protocol cost more than computing:** 33% of a core against 26%. A batch of 2,048 frames is 262 kB forward and 139 kB back, at each end. Activations of 8 bits would remove a third of that; they were not tried.
2. **The slowest of 48 stages sets the rate.** Earlier stages wait for the window and later ones for input, 40% of the time together. Without lag the median machine is 69% busy
   and the busiest over 90%. Ten replicas that differ by a factor of two cannot divide 20 batches evenly, and the balancer does not exchange a slow machine for a fast one.
3. **The rate fell** from 3,480 a second in the first 1,500 s to 3,110 afterwards, while changes of leader doubled to 0.6 a second. Four machines were lost in that time, and the lead limit had fallen
   to its floor of 99 steps. These causes were not separated.
4. **The loss matters more than the rate.** The run ended at 0.072, and one process reaches 0.042 with 13 times fewer frames; see [full-run-loss.md](full-run-loss.md#the-run).

### What was tried

| Change | Shape | Microbatches a second, single runs |
|---|---|---|
| **Count a brief pass in its own duration** (d2df775b), with two smaller changes to handovers | 48 x 10 | 3,220 to 4,420 |
| Batches of 2,048 frames instead of 1,024; of 4,096 | 6 x 20 | 7,300 to 8,100; 6,500 |
| A window of 24 steps instead of 3 | 6 x 20, 160 a step | 5,900 to 6,600, with up to 60 steps of delay instead of 13 |
| A window of 8 steps | 15 x 8 under lag | 1,600 to 1,500 |
| A step that closes 35% short, with that window of 24 | 6 x 20, 160 a step | 6,000 |
| A watch timer of 50 ms instead of 4 | 6 x 20 | 8,100 to 7,700 |
| No relays | 6 x 20 | 8,100 to 6,000 |

Only the first two are kept, the second in the job file. The other rows ran before the first, when capacities were wrong, so they may deserve another trial.

**Wrong guess:** that the window explained the deficit against 0.3.1. The waits were real, but their likely cause was routing from passes that measured about 0 s. With those capacities the balancer also gave one stage
16 workers and six others 9.
