# 854: a large stage hands over in a loop

- **Found by** runs of 2 x 20 at width 768 on separate machines. The 40 s after a spell of lag had 5 and 8 handovers, and 24 and 16 steps instead of 40.
- **Cause.** Loading and committing a large state make the successor slow, and that lag counted from the first moment of its term. The backoff after overloaded leaders did not help:
  it is in failure timeouts whatever the state's size, and it is skipped above a slowdown of 3.5, which was taken for lag of another cause.
- **Fix.** A leader's own lag does not count during a grace period from the start of its term. That lasts twice the time to copy the state, doubled for each predecessor in a row that
  was slow soon after its own grace period. A state that is copied within 0.1 s has none. Neither has a leader that is retired, exits or receives no large packets.
- **Cost.** A new leader of a large state that is slow for another reason keeps its term for that period: 4 s for 40 MB of weights, and at most 128 times that after seven such leaders.
- **Rejected, without a run.** Applying the old backoff under severe lag too would delay the handovers of small states. A fixed minimum term would slow the loop, but never end it.
- **Tests.** `simulation/test_slow_leaders.py`. The simulator's commits take no processor time, so the test slows each new leader for 6 s.
- **On separate machines** (2 x 20, width 768, 16 s of moving lag), the next 40 s had 1 and 0 handovers at 99 and 120 microbatches a second. 0.4.0, between the two, had 8 at 73.
  Saves were still up to 25 s apart after the lag; whether the commit period of a large state explains all of that was not examined.
