# Lending

## Problem

[Machine moves](machine-moves.md) took one worker at a time, after several seconds, by a restart, and never returned it: 6 x 4
kept 75% of its capacity after the lag had ended, and lag that moves every 2 s got no help. With one stage 4x slow, the pooled
capacity is 87% at 6 x 4 and 98% at 48 x 20.

## Design

| Question | Choice | Rejected |
|---|---|---|
| Who decides | One broker with a link from each leader. A loan is a link, so no state outlives a failure. | Polling the store takes half a second. Links between all leaders cost each of 48 about 250 heartbeats a second (estimated). A broker on a leader would end its own loans in each handover. |
| Unit | Half a follower below 8 replicas, else a whole one | Whole followers cap 6 x 4 at 75%. Exact fractions give 48 x 20 a guest from each of 47 stages. |
| Guest model | Built anew for each loan, on the pass thread | A cached model may hold sums of an aborted loan. Another thread would share PyTorch's generators with the passes. |
| Leader | May move to a guest | The plan was that guests never lead. A leader with a quarter of a core makes about 105 steps a second, of 165. |

## Measurements

Shares of lag-free goodput at 6 x 4, single runs. Each row includes those above it. *Simulated* is
`python -m tests.simulation.lending --seconds 10`. *Real* is the depth task at width 64 with steps of 2,048 frames and lag by
signals, on 32 cores, in runs of 10 to 20 s. Those begin under lag, before any usual speed is known, which costs them 0.5 to 2 s.

| Change | Simulated: moving every 2 s; always slow | Real: moving; always slow |
|---|---|---|
| No lending | 52%; 33% | 51%; not run |
| Guests, with an immediate handover | 57%; 84% | A division by zero when every present replica was lent |
| The same without a handover | | 46%; 69% |
| Handover after 2 F; reports on each 25% change; a slow replica's capacity discounted | 66%; 77% | |
| Unmeasured guests count at the borrower's usual speed; acknowledgements sent before leaving | 72%; 78% | 49%; 76% |
| A borrower's followers keep one batch a cycle; slowed replicas give waiting batches back | 72%; 76% | 54%; 73% (91% after the handover) |
| Lowest capacity of the last F; no passes for the slow leader | 69%; 70% | |
| Loans move between lenders | 69%; 84% | The host was overloaded: 43%; 64% |

With steps of 4,096 frames, moving lag kept 66% before the last two rows and 63% after them. With lag by contention, a stage that
is always slow kept 41% before them and 80% after, and moving lag 65% before them. Simulated at 8 x 20 with speeds that differ by 2x: 91% always slow, and
no loan without lag. [step-speed.md](step-speed.md) has the runs on separate machines, after which large stages got their 2 F of delay.

With 2 x 2 PyTorch stages of 20 million parameters on an overloaded machine, a guest ran its first batch 8 s after the lag began,
its process's peak memory rose from 750 to 1,250 MiB, and it left 65 s after the lag had ended. That delay was not examined.

## What limits lag that moves every 2 s

The aim was 74%. The stage runs at a quarter of its speed for the first 0.2 to 0.4 s: detection takes a tick or two, a guest needs two
links to a slow leader, and the slow replicas owe the backward passes of about ten steps. For the rest, the slow leader caps the step rate
at 63% with steps of 2,048 frames, and at about 82% with 4,096.

| Attempt | Result (frames a second, 335,000 without lag) |
|---|---|
| Hand over at once | 144,000 against about 185,000. Each of the two handovers restarts about 300 attempts along the chain, because queued sums and unconfirmed feedback are lost with the term. A handover that carried them over is the next lever. |
| One guest relays the others' sums | 195,000 against 183,000 and 192,000, within the noise. Not kept. |
| Up to 8 extra polls after a long pass, so that links open sooner | 183,000 against 192,000. Removed. |

## Wrong guesses

- **A starved process looks fast at a low load.** Its few passes fit between the stops, or are never preempted. So the guests were
  recalled as soon as they helped, 26 times in 20 s. The broker now takes the lowest recent capacity, and a replica's share at most doubles in a heartbeat.
- **A replica without batches is never seen to recover.** Loans outlasted the lag by 1.5 s.
- **An average over passes trails the onset,** since fast passes outnumber slow ones: 275 ms to show 2x of a 4x slowdown. A sample that differs by 2x now discounts the earlier ones.
- **The last stage's followers are not twice as fast elsewhere.** Counted so, they ended the lending too early for a second.
- **A quarter of 48 x 2 noisy machines' stages were below the median by 1.3x.** With the lower quartile and 1.4x, a noisy simulated 14 x 2 made 4 loans instead of 15.
- **Credit deadlocked after a handover.** A lost batch waited for space in an inbox full of later steps. It now passes them.
- **One run of 48 x 2 restarted 10,000 attempts without an election.** In five noisy simulated shapes, only handovers restart any.
  A guest now waits two ticks before it closes its links, in case its last acknowledgements were lost. That cause is unconfirmed.
