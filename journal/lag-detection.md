# A stage that is slow from its start

## Problem

Lag was twice a stage's own median pass. A machine that was throttled from its start, or for half of its passes, never lagged, so
the window bound in front of it, against P4. The fault tests had been given a healthy period to pass. A stage that is merely
larger must still keep the window closed, or every gradient is K steps late.

## Options

*Contention* is the wall time of passes over the process's processor time in them.

| Option | Verdict |
|---|---|
| Compare pass times between stages | It cannot tell a large stage from a slow machine. |
| A contention of 2 is lag | 12 workers on 2 cores measure 1.6 to 3.7, so every stage would lag. |
| Twice the lowest contention of any stage | The same figures differ by that much through noise. |
| Twice the previous stage's | Chosen. Neighbours differed by at most 1.6x in 36 samples of three oversubscribed shapes. |
| The kernel's run-queue delay | Not built. It would exclude a pass that sleeps, but also a throttle that uses SIGSTOP. |

The excess is left out of the *usual* pass time instead of being a second verdict. So the median filters its noise, the end of lag shows
at once, and shedding and lending need no change. A contended stage passes its predecessor's value on, so that adjacent stages on one
machine all lag. On one machine the reference is at least the workers for each core, because short passes are rarely preempted and a small
stage would make every larger one lag.

A stage now lags until it is below 1.5 times its usual time. With one threshold, noisy passes closed the window in front of a stage that
was 5 times slower.

Replays were not timed, so a stage that was slowed while it ran only replays never lagged. They are now a kind of their own, whose usual
time is at most a whole pass's.

## Results

- The simulator's slow-stage run of 480e38d is back for contended machines, with its length and its allowance of 1 s.
- The contention test on real workers needs no healthy period, and passed 10 of 10 times on two loaded cores.
- A real 4 x 1 on five busy cores, with one stage stopped 75% of the time from its first saved step, measured a contention of 3.0 to 3.4
  against 1.1. It lagged within 4 s, and the first stage was 518 steps ahead after 12 s.

## Limits

- Where the measured contention was only 2.0 to 2.9 against 1.1 to 1.5, the verdict came and went.
- A slower model of processor, or a GPU that is slow from the start, looks like a larger stage.
- A pass that mostly sleeps or waits for I/O looks contended.
- With 12 workers on 2 cores, the mean of short passes is above 1.5 times their median, and the last stage stayed `lagging` in 10 of 12
  samples. The first stage's lead was 2 to 28 steps, against 12 to 45 before.
