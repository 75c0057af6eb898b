# Long leads and early outages (bug 45)

Numbers are final held-out losses over backpropagation's on `benchmarks/quality/suite`, in one process with interim gradients and one seed.

## A lasting lead of a quarter of the remaining steps

A user's K must bind, so a job of 2,000 steps with K = 1,000 can lead by up to 350. Nothing that was tried brought that within 5% without harming short leads.

| Change | AdamW | SGD | Muon | At short leads |
|---|---|---|---|---|
| None | 1.76 | 2.07 | 1.08 | 0.46, 0.78, 1.01 |
| No bias; half of it | 1.34; 1.12 | 3.82; 2.15 | 1.16; 1.10 | |
| A faster filter, as the delay falls | 2.74 | 2.86 | | |
| **... whose release is at most one step's worth** | **1.57** | **2.06** | **1.07** | **0.47, 0.78** |
| c rises as the learning rate decays | 1.34 | 1.65 | | AdamW 0.56 |
| ... and is 3 times as large | 0.87 | 1.16 | 1.01 | |
| The last three, with a gain of `sqrt(16 / stages)`, and a filter of down to 20 steps | 0.94 | 1.13 | 1.02 | AdamW 1.49, residual 1.13 |
| A floor of `0.5 / stages` on c, and the release limit | 1.35 | 1.56 | 1.07 | 0.48, 0.79, 1.01 |
| ... and a lead that falls with the square of the remaining steps | 1.01 | 1.23 | 1.05 | |
| The head's gradient fades as c rises | 0.96 | 2.11 | 1.04 | |
| A lead of 1/16 instead, with the release limit | 0.72 | 1.09 | | |

**Wrong guess:** old corrections are the harm, so a faster filter helps. It released more than one correction a step, which reverses the head's gradient instead of cancelling it.
With that limited, the filter needs only one time constant, and its banks are gone.

The fractions 1/128, 1/16 and 1/4 stay. The harm is the difference from a run without lag, and no quantity that was measured within one run predicted it.

## An outage in the head's warm-up

The same excess release caused most of the violent recovery that had ruled this out. Jobs of 4,000 steps lose their last stage for 250:

| Outage from step | SGD: before; with the limit | AdamW: before; with the limit |
|---|---|---|
| None | 0.81 | 0.42 |
| 20 | 1.26; 1.04 | 0.96; 0.60 |
| 100 | 0.87; 0.83 | 0.49; 0.45 |
| 300 | 0.85; 0.83 | 0.50; 0.47 |

In a job of 3,000 steps, a trust of 0.01, 0.25 and 1 during that outage gave SGD 1.15, 0.88 and 0.93. A lower weight for the burst of gradients afterwards gained nothing.
The wait for the first true gradient does not count as an outage, since most PyTorch jobs would start with one.

## Unsaved steps

With three workers, `durable_copies` is 3, so no stage can save while one is cut off. The stages before it stopped at `max_unsaved_steps` = 1,000, before K = 2,000.
The default is now 1,000 plus the longest lead. A crash during an outage of the store can therefore repeat up to 3,000 steps.
