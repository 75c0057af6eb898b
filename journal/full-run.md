# The engine with standbys on many machines

## Questions, written before each cluster

One machine cannot answer these: 120 workers on 32 cores wait for cores and not for the network, so the lag verdict sees contention
everywhere, and the simulator has no cost of a message in the kernel.

1. **6 x 20 on 120 machines.** What share of the lag-free goodput remains with five slow hosts, and with a slow stage that moves every 2 s?
   The simulator says 92% for the first, and release 0.3.1 kept 44% and 25 to 53%. What do idle standbys cost at 20 replicas, and which step size
   keeps 8,000 microbatches a second? The answers set the full run's job file.
2. **6 x 20 again.** The first cluster showed that its hosts' ordinary stalls make the default collapse ([noisy-hosts.md](noisy-hosts.md)). Its recorded stalls
   can rank the detector's thresholds, but not the cost of a handover, a new table or a standby. Which of the candidate changes restore the rate, each by itself?
3. **The rehearsal, on 120 machines in two zones.** Do retransmission timeouts or changes of the routing table cause the remaining late batches? Does any step size
   give the 6,000 microbatches a second under lag without which 2 billion frames do not fit in 25 minutes? What does a chain of 48 stages lose against one of 6?
   The same machines answer three questions that need separate links: the default placement in two zones 40 ms apart, the share of bare passes at 3 x 20,
   and the rate of PyTorch's pipeline.
4. **The second rehearsal, on 120 machines.** Where does a worker's time go at 6 x 20, and which part is the quarter that 0.3.1 does not lose? What does the depth
   cost at 48 x 2 without spares? `benchmarks.multi_machine.time_use` records that in every worker, since a trace changes the rate.
5. **The third rehearsal, on 120 machines.** Do the scripts of the full run work, with power losses and a cut-off? Does a window of 8 steps help a longer chain? What is the
   rate of PyTorch's pipeline at 48 x 2, which bounds that at 48 x 20?
6. **48 x 20 on 960 machines.** No smaller shape has both the depth and the width. What rate remains under lag, where does the time go, and what loss does it reach?
   Do 960 workers start, and restart after a power loss, without overloading etcd? The pool refused more than 500 machines, so this is 48 x 10 on 480.
7. **The same machines, afterwards.** Is 6 x 20 still slower than 0.3.1, now that passes are measured correctly? Four groups of 120 run it at once.

## Answers to 1 to 3

[noisy-hosts.md](noisy-hosts.md) has the rates at 6 x 20. The three clusters took 130 core-hours. Each figure below is one short run.

| Question | Result |
|---|---|
| 48 stages on 120 machines, 16 microbatches a step | 284 microbatches a second without lag, and 106 in the first 14 s of a slow stage with busy hosts. The 24 spares confound it: each kept 48 standbys and took 2 to 3 s to claim a term, and five restarted for slots just then. |
| 6 x 20 in two zones 40 ms apart, default placement | 4,270 against 6,880 without the delay (62%), 18 to 34 s after the start. Each stage was in one zone, but for three workers. |
| 3 x 20 at 2,048 frames a replica, before the wait for overloaded leaders | Width 256: 591 of 7,350 bare microbatches a second (8%). Width 1,024: 24 of 139 (17%) with the reduce-scatter, and about 6 with the tree. |
| Cold start of 120 workers to a saved step at every stage | 4 to 9 s, and up to 21 s in the first job after an installation; 3 to 7 s for 0.3.1 |
| PyTorch's pipeline | Not run |

**No run on 960 machines followed these.** It takes about 750 core-hours, and the rehearsal failed its condition: 6 x 20 did not hold 6,000 microbatches
a second under lag, and 48 stages were not shown to keep their rate. At such a rate 2 billion frames need about an hour, and the result would repeat what 120 machines show.

## Answers to 4 to 7

[scaling.md](../docs/scaling.md) has the results, and [time-48-stages.md](time-48-stages.md) the use of time. The rehearsals took 78 core-hours, and the 480 machines 523.

| Finding | Detail |
|---|---|
| PyTorch's pipeline at 48 x 2, GPipe with 8,192 frames a step | 9,790 frames a second with microbatches of 512, and 9,720 with a slow stage; 8,190 and 6,210 with 256. Each is 17 steps. |
| Workers with `--stage` keep no standbys | A slow stage left a third of the rate, and a cut-off stopped the saves. So the full run does not set it. |
| A leader that was 16x slower kept its term for 2 s | It had inherited a backoff from the handovers of the start; see [connection-pool.md](connection-pool.md). |
| The restart after a power failure takes 69 s | The rebuild began 46 s after the launch, and took 13 s. The three etcd members, of two cores each, were 74 to 97% busy. The roster has been sampled since (5b273141), which was not measured there. |
| A cold start repeats about 150,000 attempts | In all three jobs of 48 x 10, during the first 30 s |
| Workers moved after the last frame | A minute later the stages had 6 to 38 replicas. The export and the audit were not affected. |
| 15 x 8 fell from 1,500 to 730 microbatches a second without lag | One run with a window of 8, before d2df775b. Three of one stage's replicas had no batches. Not traced. |
