# Stages of real size

**Problem.** A stage of 21 million parameters has 44 MB of weights (W). With 20 replicas its leader moved 9 or more copies
a step, and a commit added 40 W. Unless a section says otherwise, figures are from a 32-core AMD EPYC (Zen 5) virtual machine at a
load of 60 to 75, so processor times and byte counts are usable, and wall times are not.

## The reduce-scatter

The sharded reduction of 0.2.0 ([reduction.md](reduction.md)) had its own ledger decisions, rounds and timeouts. This one has no
ledger logic: all followers form one group, whose ordinary relay runs in the leader's process, and only the relay's
`merge_sums` is distributed. One request serves both directions: "send me the total of these sources' chunks at these
indices". For sums the sources are the senders. For weights the only source is the leader, and the reducer is a cache.

| Choice | Reason |
|---|---|
| Pull, not push | A reducer needs no state of the round, and gets no chunk that it has not asked for. It costs a round trip. |
| Offers stay with their senders until the total has arrived | A failed round changes nothing, and is tried again without the suspects. |
| A source's name includes its process's start time | A counter alone would let a restarted process serve another sum under an old name. |
| The leader's syncs name the fast followers | The stall verdicts already exist. The fixed timeout, which broke the 0.2.0 design on congested links, is only the last resort. |

Simulator, 2 stages, one batch a replica and step, passes of 12 ms, no commits. Each cell is the seconds of a step, and the copies that the
first stage's leader sends and receives in it. One run each.

| Replicas | W (MB) | Link (MB/s), round trip (ms) | Leader | Tree | Reduce-scatter |
|---|---|---|---|---|---|
| 3 | 44 | 1,250, 0.4 | 0.075; 2, 2 | 0.074; 2, 2 | 0.065; 1, 1.3 |
| 4 | 44 | 1,250, 0.4 | 0.123; 3, 3 | 0.100; 2, 2.3 | 0.085; 1, 1.5 |
| 9 | 44 | 1,250, 0.4 | 0.302; 8, 8 | 0.237; 3.1, 6.4 | 0.089; 1, 1.5 |
| 20 | 11 | 310, 0.4 | 0.669; 19, 19 | 0.334; 3.9, 7.8 | 0.134; 1, 1.5 |
| 4 | 4.4 | 1,250, 0.4 | 0.024; 3, 4.5 | 0.024; 2, 3.2 | 0.024; 1, 1.3 |
| 9 | 4.4 | 1,250, 0.4 | 0.036; 8, 9.5 | 0.027; 3, 4.7 | 0.024; 1, 1.1 |
| 9, `backprop` | 4.4 | 1,250, 0.4 | 0.091; 8, 7.8 | 0.071; 3, 3.1 | 0.057; 1, 1 |
| 9, passes of 50 ms | 4.4 | 125, 30 | 0.315; 8, 8 | 0.235; 3, 5.4 | 0.189; 1, 1 |
| 9 | 4.4 | 1,250, 30 | **0.044**; 8, 8.8 | 0.057; 3.1, 4.7 | 0.099; 1, 1 |

It starts at 4 replicas, since 3 gain 13% at best and the simulator does not charge for handling a message. The last row is its cost: where a round
trip is far longer than one transfer, it loses. The choice ignores the round trip so far.

With two of nine replicas 10 times slower, and another two every 3 s, two seeds made 3.1 and 3.4 steps a second against the tree's 2.9 and 2.8.
Without lag they made 8.5 against 4.0 and 4.3, so lag removes most of the gain.

What remains:
- After a change of the routing table, a step's updates often form two rounds. A 2 x 12 job with passes of 50 ms sent 1 copy and received 2.07.
- A commit shares the leader's link with one connection for each reducer. On saturated links, 8 replicas made 28 steps in 4 s without a commit,
  while the tree's commits kept up.

Random seeds found two faults of the first version. A merged sum listed its batches in another order than that of the additions (6 of the first
100 seeds or so), and a round that failed after its term returned its sums to the closed relay, which kept them (2 of 350). Of the next 1,000 seeds
with a reduce-scatter, two failed for other causes: a checker counted a slowed replica's stall as false, and a node kept its earlier term when it claimed another.

A third fault appeared in other seeds: a leader that had just left its term accepted a subscription as a tree's relay, and crashed on its first offer.
The subscription now says which kind it is. One of 1,000 further seeds then failed (701285: a window stayed closed too long in front of a slowed stage). It
passes on a later commit, and its cause was not found.

### On real workers

The first six runs had exceeded a limit of 45 s because of what follows the training. `large_job --width 512 --replicas 9 --frames 128` takes 9 to 11 s to start, and 38 to 42 s
from its last step to its end, which is the final export, two evaluations of 32,768 frames and the audit.

Seconds a step, in alternating runs. Every completed run passed the audit.

| Stages x replicas; W; links | Tree | Reduce-scatter | Copies that the leader sends and receives: tree; reduce-scatter |
|---|---|---|---|
| 3 x 9; 10.5 MB; loopback without TLS, 32 quiet cores | 0.44, 0.47, and a run that exceeded 75 s | 0.47, 0.39, 0.42 | Sends 5.1; 2.5 to 2.8, with commits |
| 1 x 9; 4.6 MB; 250 Mbit/s, 4 shared cores | 1.90, 2.86 (an election), 1.74 | 0.77, 0.84, 0.97 | 11 to 12, or 24 with the election; 2.1 to 2.8 |
| 1 x 4; likewise | 0.89, 1.02 (an election), 0.84 | 0.52, 0.53, 0.63 | 4.7 to 6.2; 2.0 to 2.9 |

The first row's held-out losses were 3.295 to 3.305 with either. The others are `benchmarks.slow_network --stages 1 --parameters 2.3e6 --frames 16 --mbit 250 --mtu 60000 --loss-percent 0
--round-trip-ms 1 --queue-ms 1000 --seconds 10 --set cluster.commit_seconds=3600`. They cover only 5 to 20 steps, and compare no held-out loss.
So the default stays: it ties where links are free, and is 1.6 to 2.2 times faster at its smallest sizes where they are the limit.

- A stage with a predictor also receives feedback sums. With an untrusted head, a 2 x 4 job's first leader sent 1.6 copies and received 3.2 (one run), which exceeds the target of 3; see [feedback rounds](#feedback-rounds).
- A step of the second row takes five times one transfer of W, since each of its four hops waits for whole chunks. Chunks of 64 KiB did not help: 0.73 s, and 1.43 s in a run with an election.
- With a queue of 100 ms, which is 52 packets, a step took 1.3 s with either chunk size, and 1.7 s with the tree (one run each). Packet loss at the reducers is the suspect.
- On 3 x 20 one-core machines the built-in model reached 8% of `benchmarks.bare_passes` at width 256 and 17% at width 1,024, against targets of 60% and 85% (one run each). Saturated leaders handed over 26 and 20 times.

### Feedback rounds

While a stage needs feedback, the relay starts a round for the first sum that arrives, so a step can have several. The alternative waits for the whole group, for up to one step.
Each cell is the seconds of a step, and the copies that the first stage's leader sends and receives in all. No run has commits.

| Job | A round at once | Waiting for the group |
|---|---|---|
| Simulated, trusted head, 2 x 4 and 3 x 9, W of 4.4 and 44 MB | 2.5 to 2.6 copies | Not run |
| Simulated, no trust, those shapes, 44 MB | 0.192; 2.9 to 3.0 | The same |
| Simulated, no trust, 4.4 MB, 2 x 4 with a lead of 4 | 0.109; 3.5 | 0.109; 2.9 |
| Likewise, 3 x 9 with a lead of 8 | 0.119; 3.9 | 0.122; 2.9 |
| Likewise, with a lead of 2 | 0.135; 7.1 | 0.143; 3.0 |
| Real, 2 x 4, 6 MB, about 50 steps on three cores, three alternating runs, by the sockets' counters | 0.244, 0.233, 0.294; 2.84, 2.77, 2.87 | 0.234, 0.234, 0.238; 2.69, 2.85, 2.83 |

The wait was not adopted. It saves bytes only where a round is short against a step, it lengthens those steps by up to 6%, and it was not tried under lag. The real runs did not record the
head's trust, so they do not refute the 4.8 copies above.

## Commits in a chain

| Option | Result |
|---|---|
| The second disk starts when the first has finished | Not built: it doubles the commit's duration. |
| The first disk stops forwarding if its own writes are slow | Not built: it cannot see that its own link is slow. |
| Race each late chunk against the leader | Not built: it needs a window of requests that can be discarded. |
| One deadline, twice a direct copy's usual time, and then the rest from the leader | Chosen. It covers every kind of slow peer, at about the time at which the committer asks another disk. |

With two remote disks the leader sends 1.0 files instead of 2 (`test_large_commit_leaves_the_leader_once`). A process's first commit has no
usual time, so it goes to each disk directly. On links of 400 Mbit/s (`slow_network`, 1 x 3, 2.3 million parameters, three alternating runs of 22 s), saves were 5.2, 5.4 and 5.3 s
apart with the chain. Without it they were 10.7, 6.1 and 10.9 s apart, and the first and last of those runs had an election. Steps took 0.49 to 0.51 s against 0.49 to 0.56 s.

## Links

`python -m benchmarks.link_throughput` on 32 quiet cores, three alternating runs, in GB/s:

| Transport | Plain | TLS | TLS, processor s/GB at the sender and the receiver |
|---|---|---|---|
| uvloop | 2.24, 2.26, 2.01 | 0.95, 0.93, 0.85 | 0.92, 1.06 |
| aiofastnet 1.2.0 | 2.29, 1.90, 1.88 | 1.12, 1.11, 1.02 | 0.84, 0.86 |

The target of 1.5 was missed, and aiofastnet was not adopted for its 19%. It holds the interpreter lock while it encrypts, messages up to 131 kB were no
cheaper, it refuses an empty `server_hostname`, and one link test failed with an error that it reported to the event loop.

Each end already uses a whole core, so more connections on one event loop cannot help. OpenSSL 3.0 encrypts 3.8 GB/s here, which with the plain link's cost
bounds one core at about 1.5 GB/s. Links on threads of their own are the remaining option, and were not built. Blocking `ssl` sockets on 1, 2 and 4 threads
made 0.92, 1.17 and 0.57 GB/s on four shared cores (one run each). Python reads one record of 16 KiB for each call, and takes the interpreter lock in between.

## Threads

OpenMP's threads spin by default. On three contended cores, a pass of 40 small layers took 1.3 ms with one thread and 501 ms with two, or 3.5 ms with
`OMP_WAIT_POLICY=PASSIVE`, which workers now have. On quiet cores, a bare forward and backward pass of the 21-million stage on 512 frames took
0.84, 0.44, 0.35 and 0.25 s with 1, 2, 4 and 8 threads (medians of three runs; the worst were 0.86, 0.62, 0.49 and 0.25).

### The optimizer's threads

| Option | Verdict |
|---|---|
| The rule and the optimizer on the leader's device | Not built. Each kernel of the rule and of the whitening would exist twice, and no GPU was available to run the second. |
| **Fixed slices and whole tensors on a thread pool** | Chosen. The bits do not depend on the thread count, and the saved state is unchanged. |

The blocked whitening made 2,700 small calls a step that kept the interpreter lock, so it is now compiled as a whole. Milliseconds for one update, one feedback sum, the step and the weights of 21 million
parameters, in three alternating runs on four shared cores. More threads, and a whole job, were not timed.

| Before | Compiled whitening, one thread | Four threads |
|---|---|---|
| 287, 349, 307 | 286, 315, 308 | 244, 208, 174 |

A `torch.optim` optimizer's own step is not divided.

### Reading beside the passes

| Option | Verdict |
|---|---|
| A loader thread | Not built. The contract gives the user's data code one thread, and it seeds the global generators. |
| A loader process | Not built. It would call the factory again, and cost the memory of another PyTorch process. It is the only option for a stage whose passes never wait. |
| **The pass thread reads the next step's examples while it waits for the weights** | Chosen. The read counts as part of its forward pass, so the lag detector sees the same times. |

In the simulator, reads of four passes' length make a job with a slow optimizer over 30% longer, and under 5% with early reads (`test_early_reads.py`). 400 random seeds passed with them.
A first trial on real workers showed no gain: with reads of 32 ms, a 3 x 1 job took 0.166, 0.138 and 0.144 s a step, against 0.148, 0.141 and 0.140 s without, at a load of 150 on 32 cores.

Seconds a step of a 2 x 1 job on three cores of a busy Intel Xeon, in alternating runs that all passed the audit. The model is that of `large_stage`, and reads are busy loops.

| Width; a step's reads and microbatches; optimizer | With early reads | Without | Held-out loss: with; without |
|---|---|---|---|
| 32; 80 ms, 1; AdamW that also sleeps 150 ms | **0.179, 0.182, 0.176** | 0.260, 0.260, 0.257 | 1.371; 1.371 |
| 384; 40 ms, 1; built-in | 0.151, 0.152, 0.154 | 0.151, 0.154, 0.157 | 0.363; 0.429 |
| 384; 40 ms, 4; built-in | 0.260, 0.278, 0.291 | **0.251, 0.260, 0.269** | 0.222 to 0.230; 0.228 to 0.232 |

The first row imitates a GPU stage, whose host optimizer outlasts its passes, and there the whole read is hidden. On a CPU, backward passes probably fill that wait already. The last row's cost of 4 to 8%
and the second row's difference in loss were not explained. Early reads stay on, for the 31% of the first row.

## Whitening

The low-rank transforms of the two axes took seven sweeps over a matrix, with products of rank 16 that BLAS packs at a loss: `X V` took 16 ms for 21 million
values, and 5 ms with the compiled kernel. As one update of rank 32, in blocks of rows, they take two sweeps. Processor ms a step, mean of 12, one run each:

| Matrices | Before | After |
|---|---|---|
| 20 of 1,024 x 1,024 | 168 | 129 |
| 10 of 4,096 x 512 | 210 | 139 |
| 10 of 512 x 4,096 | 175 | 131 |
| One of 32,000 x 640 | 360 | 136 |

The mathematics is unchanged, and a test compares the paths to 1e-5. The norm of the result also follows from the small factors, which would save a sweep. That was
not used, because it cancels in float32 just when a step lies in the attenuated directions. The covariance samples of every fourth step still use BLAS.

## Memory

`python -m benchmarks.quality.large_job`, 3 x 2, one run each. Median (peak) copies of a stage in float32 above an idle worker:

| Stage | Leader before | Leader after | Follower before | Follower after |
|---|---|---|---|---|
| First | 18.5 (20.0) | 18.4 (22.1) | 9.3 (9.3) | 8.3 (10.9) |
| Middle | 17.3 (18.3) | 17.2 (19.8) | 8.1 (8.6) | 7.2 (8.7) |
| Last | 12.7 (13.1) | 12.6 to 13.1 (15.0) | 7.1 (7.1) | 6.2 to 7.6 (8.1) |

The only change is that a follower releases its initial weights. The second run had a change of leader in the last stage, and its higher peaks were not explained.

The targets of 9 and 4 were missed. A leader's saved state alone is 7.9 copies, or 9.9 with interim gradients: the weights, two moments, the whitening's mean, the
waiting gradients, two vectors for each filter, and half a copy of look-ahead. Fewer needs another rule or 16-bit state, whose effect on the loss is unmeasured. A follower
has the module, two sums, autograd's gradients, and half a copy for each version and pending sum.

- Keeping autograd's tensors as a sum's first term would save a copy. It was not built: a custom backward function that reuses its buffer would corrupt the sum.

Freeing a sum once it is taken was first judged useless, because a pass needs it together with autograd's gradients. But it needs only one of the two sums. One further run each, at 2.04 and 2.07 s a step:

| Stage | Leader before | Leader after | Follower before | Follower after |
|---|---|---|---|---|
| First | 16.1 (18.6) | 14.1 (17.5) | 8.4 (8.9) | 6.5 (7.6) |
| Middle | 18.2 (18.7) | 14.4 (17.1) | 8.4 (8.9) | 6.5 (7.5) |
| Last | 13.8 (14.3) | 13.2 (14.7) | 7.4 (8.3) | 6.3 (7.8) |

These include the buffer's versions, which were up to 2.1 copies and may explain a part of the earlier peaks. Those of 20 to 22 did not recur here. With 9 replicas of 5 million parameters,
a leader had 18 to 23 copies before this change.

### Freed memory that stayed resident

`mallinfo2` showed 3 to 5 copies of free heap in every worker. A worker builds the whole model, and again for the rebuild probe. Tensors below the `mmap` threshold of 16 MiB
come from the heap, of which glibc returns only the end. So this waste grows with the whole model, not with the stage.

Ranges of the workers' medians (highest peak), in three runs each on three cores of a busy Intel Xeon. The held-out set was cut to 512 frames. The medians include the wait for the final export and evaluation,
so they do not compare with those above: one run before these changes, with the full set, had 13.3 to 16.9 and 6.1 to 6.3.

| `malloc_trim` | Leader with a head | Last leader | Follower | Seconds a step |
|---|---|---|---|---|
| Never | 17.5 to 18.2 (21.3) | 13.4 to 14.0 (15.3) | 7.5 to 9.0 (11.5) | 1.68, 1.63, 4.62 |
| After a build | 14.7 to 17.0 (20.0) | 11.5 to 12.3 (13.7) | 5.3 to 7.5 (9.5) | 1.77, 3.26, 2.00 |
| Also after each periodic probe | 14.7 to 15.5 (18.4) | 10.5 to 11.2 (12.4) | 4.8 to 6.2 (8.7) | 2.09, 2.12, 1.67 |

Only the first two rows alternated, and the load varied too much to show or exclude a cost in time. Held-out losses were 3.324 to 3.330 in all rows. The targets of 9 and 4 are still missed.

- The remainder was blamed on idle standbys, although `large_job` has none. They did keep their initial weights, and now release them. With standbys, followers had 7.0 to 8.1 copies before that and
  5.6 to 6.9 after it, apart from one entry of 11.4 in a run in which further replicas served the middle stage (one run each).
- The real cause was the periodic probe, whose copies of the parameters and gradients refill the heap in the first steps.
- A trim before the garbage collection seemed to gain less (one run), so it follows the collection.

## A wide model diverged

On 60 machines, a 3 x 20 job of width 1,024 with default settings reached a training loss of 14.6 in 20 steps, from 3.4. The reduce-scatter was suspected, since a run
with the tree had 2.96, but that one had made only 6 steps. One process shows the same: a job of 150 steps of 512 frames with a delay of 2, SOAP and one seed.

| Rates of the output layer and of the head, over the learning rate | Width 1,024, step 32 | Width 512, end |
|---|---|---|
| 8 and 5, the defaults, which were tuned at widths of 32 to 64 | 4.87 | 1.23 |
| 8 and 1 | 2.62 | |
| 1 and 5 | 1.66 | |
| 4 and 2.5 | | 1.08 |
| 2 and 2 | 1.59 (step 30) | 1.07 |
| 1 and 1 | 1.44 | 1.09 |
| The defaults with whitening; with AdamW instead | 3.17; 2.61 | ; 1.13 |
| Backpropagation | 1.47 | 1.06 |

Widths 128 and 256 were stable, at 1.37 after 32 steps. So both rates now fall with the width to the power of 1.5 from 256 on, which gives 1.44 and 1.09. The exponent only fits
these two widths. The heads of PyTorch stages keep their rate, and were not measured.
