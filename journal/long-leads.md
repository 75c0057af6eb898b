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

The harm is the difference from a run without lag, and no quantity that was measured within one run predicted it.

## The lead has to end while the rate is high

With a lead of a quarter of the remaining steps and a linear decay, the steps with a lead under 60 hold 2% of the job's summed learning rate.
So true gradients never get to repair what the heads have learned. These runs have no interim gradients. T is the job's step count, s the step and r = T - s.
Cells list seeds 0, 1 and 2, or seed 0 alone. *Perceptron* is the model of the test in `test_trust_and_lead.py`.

| Lead, and change of the rule | Perceptron | SGD | AdamW | Muon |
|---|---|---|---|---|
| 3 | 0.60 | 0.63 | 0.45 | 1.02 |
| r / 128, the default | 0.68 | 0.71 | 0.47 | 1.03, 1.03, 1.03 |
| r / 4 | 1.82, 2.04, 2.08 | 2.74, 2.09, 2.44 | 2.14, 1.89, 1.75 | 1.14, 1.12, 1.11 |
| ... at the rate times (default lead / lead) to the power of 1; 0.5; -0.15 | 7.5; 4.3; 1.73 | 7.6; 4.4; 2.38 | 6.3; 3.4; 1.40 | |
| ... with c of at least 0.15 | 1.43 | 2.09 | 1.97 | |
| min(r / 4, T / 16) | 1.13 | 1.39 | 1.21 | |
| r / 16 | 0.88, 0.82, 0.77 | 0.91, 0.81, 0.84 | 0.79, 0.75, 0.71 | 1.06 |
| r / 4, falling to r / 16 by T / 2 | 1.06 | 1.31 | 1.09 | |
| **... by T / 3** | **0.85, 0.88, 0.79** | **0.97, 0.84, 0.94** | **0.85, 0.77, 0.75** | **1.08, 1.08, 1.06** |
| ... to r / 16 x (r / T)^2 | | | | 1.05, 1.06, 1.04 |
| One outage of a fifth of the remaining steps, at T / 2; at 0.7 T | 0.72; 0.68 | 0.66; 0.66 | 0.49; 0.49 | |

**Wrong guesses:** a lower rate makes a long lead harmless, but the job then learns too little. A lead of up to T / 16 is harmless, as `train` used to say.

The limit falls by one step a step, so the stage keeps training at half the slow stage's rate, and the job takes no longer. Outages keep 1/4.
The last curve gains 2% for Muon, but K = 500 would stop binding after 57% of a job of 100,000 steps instead of 92%.

## An outage near the end

The limit in an outage was 1/16 of the *remaining* steps, so no job outlasted a cut-off of 90 s in its last 24 minutes. **Wrong guess:** a stage needs later steps to learn from
the outstanding gradients. Here true gradients stop at 94% of the job, and all arrive before its last step. Held-out losses, without interim gradients:

| Task | No outage | That outage |
|---|---|---|
| AdamW; without a decay of the rate | 0.00103; 0.00207 | 0.00104; 0.00185 |
| Dense; without a decay | 0.575; 0.668 | 0.576; 0.644 |
| SGD | 0.00166 | 0.00167 |
| Muon | 0.705 | 0.705 |

So the limit is 1/16 of the whole job. A quarter of the remaining steps was the other candidate, and is worse at the start: an outage from step 10 ended at 1.05 (Muon) and 1.01 (SGD)
times backpropagation's loss, against 1.00 and 0.76 with 1/16.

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

## A lasting lead drains

A lead gains time only while it grows. At its limit the slow stage sets the rate, and the backlog only delays the true gradients. Yet P4 promises that a user's limit
is reached. So the lead first reaches its limit, and then drains (`protocol/backlog.py`).

The figures here are final held-out losses x 1,000 of the regression in `tests/known_bugs/test_lasting_lag_loss.py`: 4 stages, 3,000 steps, one process, no interim gradients, the mean of seeds 0 to 2.

| Lead | Loss |
|---|---|
| Always 3; 5; 8; 11 | 1.40; 1.44; 1.50; 1.53 |
| Always at the limit: by default; with K = 1,000 | 1.57; 2.46 |
| Up to the limit from step 0, then drained to 5: by default; with K = 1,000 | 1.45; 1.73 |
| ... with K = 1,000 from step 1,500; 2,400 | 1.45; 1.41 |
| The limit of an outage instead of the falling one, from step 0; 1,500; 2,400 | 1.84; 1.52; 1.46 |
| ... from step 0, draining by 1 step for each step made; by 3; at once | 2.02; 1.84; 1.78 |
| ... from step 0, with K = 100; 500 | 1.70; 1.81 |

With the simulator's leads before a last stage that is 8 times slower, six seeds ended at 1.458 without lag, 1.461 by default and 1.676 with K = 1,000.
That job leads by 7 or 8 without lag. At a lead of 3 the same seeds end at 1.363, so the default is 1.07 times that. The test of bug 45 used
to take 3 as the lead without lag, and would still fail with it.

Tasks of the suite, in one process, with a lead that rises from step 0 and drains to 6, over the same seed's loss at a lead of 5. The mean of three seeds, and the worst:

| Limits | Built-in regression | SGD | AdamW | RAdam | Muon |
|---|---|---|---|---|---|
| Default | 1.04, 1.10 | 0.97, 1.00 | 1.01, 1.06 | 1.04, 1.08 | 1.01, 1.02 |
| K = 1,000 | 1.37, 1.40 | 1.07, 1.09 | 1.10, 1.17 | 1.07, 1.16 | 1.01, 1.02 |

On workers, one seed of AdamW before a stage that was 4 times slower had a median lead of 6 under either limit, and ended 6 and 7% above its run without lag.

| Option | Verdict |
|---|---|
| Lower the limit to twice the stage count plus 3 | That floor alone costs 6% over a lead of 5. It can also be too low for slow links, and nothing would raise it again. |
| Close the window before a stage that stays slow | It needs no message, but pushback then fills every earlier window, so the lead is 3 or 4 steps a stage. Not built. |
| Estimate the lead from the shortest round trip, as BBR does | A job that lags from its start never sees an empty queue, and an old minimum throttles a chain whose links have become slower. Not built. |
| **Report the backlog with the true gradients, and lower the first stage's limit in proportion** | The limit rises whenever no backlog is reported, so it cannot hold the slow stage back for long. |
| Drain in any lag | A backlog gains time when the lag moves ([lag-levers.md](lag-levers.md)). So only the sender at the slow boundary decides, after 1/32 of the job without growth. |

In five simulated shapes of 4 and 16 stages, slowed 2 to 8 times, the job's time changed by under 0.6%, and the lead ended below that without lag: 5 to 7 against 7 or 8, and 14 against 35 to 43.

**Wrong guess:** with the drain, the fixed fractions can go. One limit for outages and slow stages costs 4 to 6% more loss, so they stay as the bounds on a lead that still grows.

**Wrong guess:** a lead is most harmful late in a job. One excursion costs most at the start, where even 100 steps cost 17% over a lead of 5. That remains as bug 45, since P4 rules out
a limit that rises with the job's progress. `limits.outrun_slow_stages = false` keeps a large K for outages alone.
