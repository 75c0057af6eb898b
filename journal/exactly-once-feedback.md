# Feedback exactly once

## Problem

Commit 480e38d counted a true gradient only once the weights in its tags were saved, and sent it a second time for that. To send it
once, the engine then counted it provisionally and confirmed it after the commits. [The promise check](promise-check.md#findings)
showed that this broke P2: after a failure or a handover, 2.1 to 7.5% of the gradients reached the optimizer twice.

Gradients travel in sums of up to 60 batches, so the leader cannot take a repeat out of a sum, and a counted gradient cannot be undone.

## Options

| Option | Result |
|---|---|
| Accept repeats, and scale each sum by its share of first gradients | The total weight is right, but not each batch's. It breaks P2. |
| Refuse a sum with a repeat, restart its batches at once, and keep the confirmations (fa894b9) | On 960 machines the replays overtook their first gradients at other stages, and each refusal caused more. Reverted. |
| Keep each stash and gradient until its sum is accepted, and recompute a refused sum locally | Not built: it holds the buffer about five steps longer in every run. |
| Separate sums for replays | Not built: it needs a fourth accumulator, or a flush at each change between replays and new batches. |
| The first gradient is final; a refused sum's batches restart at once | Refusals still cause refusals; see the table. |
| **The same, but they restart once they are complete downstream, or once K binds** | Chosen. By then every other stage's replicas know of the first gradient. |

If the first gradient is final, a confirmation changes nothing in the predictor, so confirmations and their ledger are deleted. That
departs from the plan to confirm each gradient with the saved step. **The price is that a saved tag can name weights that a later stage
rolled back.** The tag is still exact, and the audit bounds it by `max_unsaved_steps`. Such gradients also trained the predictor before:
as provisional ones, and at 480e38d as the dense chain's [early gradients](early-gradients.md).

## Measured

In the simulator, one seed each: a leader near the end of the chain restarts, and every machine's speed then changes by up to 3x
several times a second, so that replays reach other replicas. The counts are dropped attempts at all stages.

| Shape | With confirmations | Restart at once | Chosen |
|---|---|---|---|
| 16 x 10 | 8,119 | 3,162 | 3,599 |
| 24 x 20 | 6,426 | 7,265 | 6,592 |
| 48 x 20 | 37,186 | 43,365 | 28,698 |
| ... refusals of feedback; seconds until the last restart | 1; 3 | 125; 7.5 | 33; 4 |
| ... batches saved at every stage after 7 s | 6,309 | 5,121 | 6,398 |

Wrong guess: that the smaller shapes would separate the last two designs. Only 48 x 20 does.

Weights now carry the ledgers, so a replica's view is a step old instead of a heartbeat; the 48 x 20 rows include that. With syncs
delayed by 0.3 s at 5 x 5, over 24 seeds, it cut the restarts that follow a broken hop's own from 114 to 52 (45 with confirmations). It costs
about 25 us a step at 2 million batches. Sending an open sum as soon as one of its attempts is dropped gave 85 alone and 54 with it, and was not kept.

## A stale routing table

A lending test failed after this change, at 56% of the lag-free goodput. Over 30 seeds the mean was 67% both before and after, so the
change had only moved the seed into a bad mode that already existed. A receiver announced new shares only to senders with a batch in
flight, and a sender that was idle at that moment kept the old table for good. It went on loading a replica that was lent whole.
Such a sender now gets the table with its next batch: the mean is 72%, and the worst seed went from 46% to 71%.
