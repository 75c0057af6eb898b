# What a buffer holds

This closes bugs 414 and 474.

## Bytes of a frame

A frame of width 64 took 570 bytes where the docs gave about 264. Each batch counted its input and its output, and reserved the output's size
twice more, for a true and an interim gradient. The output is needed only until the true gradient arrives, so that now replaces it. Interim
gradients are optional and wait briefly, so they share a reservation of three steps, and one that does not fit is ignored.
A simulated buffer with space for 100 inputs, outputs and stashes held 51 batches, and now holds at least 95.

Reserving each gradient's exact size was not built: it gives 408 bytes a frame instead of 272, and the protocol would need that size from the model.

## One full replica

Shares follow speed, so the fastest replica filled first, and its queued batches stopped the stage while the emptiest of three held 18 to 28% of its limit.
A replica now reports that it is full while a later stage lags, and the leader gives it no share until all are. All three reach over 90%.
Without lag a full buffer empties within a round trip, which is sooner than a report arrives, so the rule does not apply then.

## Pending updates

A replica kept every partial update of a step so that a handover repeats no pass. That is only an optimization, so it now keeps the newest five
that the leader has accepted, and a handover replays the others' batches. The wait between partial updates stays, since it also saves their transfers.

## An outlier as the first backlogged batch

Changed timing exposed this. The sizes of backlogged passes have their own median. If an outlier was their first entry, its size was reserved for
every further batch, and the buffer paused at 51%. A backlogged pass keeps no more than another, so the smaller of the two estimates now applies.
