# Standbys

## Problem

One stage that is 4x slow takes 3% of a 24-stage job's capacity, and made it 3.4 times as long. [Lending](lending.md) could not help
with one replica. With more, a loan needed a broker's decision, a model build and new links, so it arrived seconds after the lag had
begun. A machine that left a one-replica chain stalled it until a spare had taken its slot and built its model.

## Design

| Question | Choice | Rejected |
|---|---|---|
| Who decides | Each leader, from its standbys' offers. A process lowers its offers as it takes work. | The broker: one more hop, and a lookup in the store. Two leaders can now choose the same host at once; the lower offers then move one away. |
| An idle standby | Outside the routing table and the commit record's replicas, with no subscription | The prototype listed it as a replica without batches. That doubles each sync and record at 20 replicas, and a late batch deadlocked an idle replica without weights. |
| Placement | A function of the slot, and one read of the candidates' records for their failure domains | A coordinated assignment, which would have to follow every restart. A zone preference is one more key in `select_stages`. |
| When to build | At the start, within a budget of time | On demand, which was lending's delay. |
| A spare that gets a slot | Saves, hands over and restarts | Turning its standby into the slot's replica in place: a member's identity would change within a term, and the other standbys' memory would stay. |
| Buffers that passes change, with one replica | Only the leader runs batches ([600](bugs/600-no-standbys-with-buffers.md)) | No standbys, the first choice: it needs to know in advance whether a pass can change a buffer. |

## Measurements

Seconds for a fixed number of frames of the depth task, 32 cores, 4x lag by signals, single runs. The host was shared, and equal runs
differed by up to 10%. Every run passed the audit.

The first version, 7cf4b03, with each change by itself:

| Shape and lag | No lag | With lag | Change |
|---|---|---|---|
| 24 x 1, moving | 13.4 (12.2 without standbys) | 23.1 | The standby sheds: 21.4, with a loss of 0.372 instead of 0.368. A spare: 15.3. |
| 24 x 1, one stage always slow; heavy-tailed | 13.4 | 25.4; 27.4 | |
| 12 x 2, one stage always slow | 10.4 | 15.0 | Four hosts instead of two: 11.5. Shedding instead: 13.0, so it is used only with one replica. |
| 6 x 4, one stage always slow | 8.1 | 9.8 | Eight hosts instead of four: 9.6 |

On 7fb1569, whose step is faster, and whose detector still gave built-in stages about 50 false verdicts a run:

| Shape and lag | No lag | With lag | Change |
|---|---|---|---|
| 24 x 1, moving | 9.7 (9.3 without standbys) | 17.7 | A spare: 11.1 |
| 24 x 1, one stage always slow; heavy-tailed | 9.7 | 15.9; 21.3 | The loss was 0.39 instead of 0.36 while both stages of each shared process shed, so now only the standby does. |
| 12 x 2, moving | 10.0 | 14.7 | A slow leader prefers a standby: 14.4. Its host's stage also gives up only half as much: 13.3. |
| 6 x 4, moving | 11.3, an outlier with a gap of 0.36 s | 13.5 | The same two changes: 12.3 and 10.9 |
| 12 x 2; 6 x 4, one stage always slow | | 13.6; 9.4 | |

The last stage's 23 idle standbys raised its processor use from 51% to 59%, including their builds.

## Wrong guesses and failures

- Two hosts for two replicas looked sufficient, since workers are about 60% busy. Each host's own stage then moved all its batches to its other replica, and became the bottleneck.
- Activating no more standbys than a step has batches cut a simulated stage with overlap from 75 to 25 steps a second, because its replicas take turns.
- The first version dropped lending's help for a stage that is always slower than the others. The new comparison with "the following stages" then took the stage before the last for a bottleneck, since with four replicas a leader polls only the last.
- A leader that had just handed over refused the term's return for two failure timeouts, which stopped its stage for 2.7 s.
- With three PyTorch stages on loaded cores, each host became slow under the stages that it took, and they moved on together: 173 handovers in 69 s. Withholding a host's time after repeated overloads left 52 in 43 s, with lag that moved every 2 s.
- Many cluster tests stop a stage and wait for a limit to bind. Standbys took the stage over, so those tests now turn them off.

## Hosts that take turns

**Wrong guess:** a step of one batch cannot be spread. Its forward passes form one sequence, but successive ones and their late backward passes can run on different hosts.
Seconds for 2.5M frames of 24 x 1 on a quiet host, for two seeds, from alternating runs:

| Code | No lag | Moving lag | Handovers under lag |
|---|---|---|---|
| d888251 | 10.0, 9.9 | 18.5, 17.7 | 24, 16 |
| **Three hosts** | | 15.9, 16.4 | 15, 17 |
| ... with the stall test that [was reverted](lag-verdict.md#wrong-guesses) | 9.9, 9.9 | 16.8, 17.4 | 33, 25 |
| That test with one host | | 16.2, 18.7 | 24, 21 |

So spreading gains no more than the runs differ. In the simulator, a stage of 8 that stays slow keeps 86% of the goodput instead of 82% with three hosts, and 74% with two.
The cheaper step of [lag-free-step.md](lag-free-step.md) does not show here; the rows differ in all other changes since d888251 too. The retuned settings gained 4.5% of loss in one process and
nothing visible on workers. Times to the target did not improve: 22.1 s and 41.8 s against 21.5 s and 38.6 s, on other hosts.

## Not done

- The first standby to lead keeps the term. In about half of the spells that is not the last stage's host, which is still finishing the previous spell.
- Under lag the first stage's delay stays near its limit of 51 steps, against about 38 without. A lower limit is untried.
- A leaving sole replica keeps the batch that it holds until it exits, which stalls its stage for up to 0.9 s in the simulator. It [now returns it](connection-pool.md#a-leaving-sole-replica).

## The rules of release 0.4.0

F is the failure timeout.

| Part | Rule |
|---|---|
| Placement | Each process decides alone. It keeps one standby, or two with 2 to 7 replicas or with one in a chain of over 4 stages, of stages about half its zone's stages away, and prefers stages without a replica in its failure domain. The last stage is the least busy, so its processes also share one standby of every stage. A spare keeps one of every stage, but a cluster's spares divide the stages so that each has three. |
| Memory | A standby counts as twice the largest stage's state. The first needs that much beside the own stage, its buffer and a build of the whole model, and further ones twice as much. With half as much, the process gets one that never leads. On a GPU, they get at most an eighth of the free memory. |
| Build time | A build stops the process's passes. The first standby is built at once if the own stage's build took under 4 F. Other builds get F / 2 in all, plus 2% of the process's time. |
| Activation | The leader activates standbys in the turn in which it learns that a replica is slow, silent, leaving or gone. If those are at most an eighth of the stage, it takes only spares. |
| Choice | Each standby offers a share of its process's time: all of it on a spare, and less the busier its own stage and the process's other standbys are. The leader takes the largest offers until they cover twice the missing time, so that each host loses less, or a step has too few batches for more. Up to three take turns with the steps of a sole replica. A leading standby yields only to a spare or twice its offer. It replaces a standby whose process becomes slow. If that keeps happening, the process withholds its time from slow stages, for up to 64 F. |
| The slow replicas | They are *retired*: they get no new batches, finish their backward passes, and a retired leader hands over. The stage then no longer lags, unless the user has set K or `buffer_bytes`. |
| The host's own stage | Its replica reports less time, so that stage's other replicas take more batches. With one replica, the standby sheds. |
| Return | Once the replicas are healthy, the standbys are retired in the same way, and then become idle. |
| A bottleneck | A stage whose passes always take 2.5 times as long as a step of each of its neighbours, and 40% of its time, gets standbys beside its replicas. If those then get no batch for 32 F, they are measured again. |
| Elections | A standby claims the term of a dead leader after the stage's own replicas. It never starts a stage that it has not seen running. One copy of each version goes to another stage's disk if one answers, so standbys can continue a stage that is cut off as a whole. |
