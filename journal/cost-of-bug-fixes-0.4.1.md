# What the fixes of 0.4.1 cost

Commit 4bdc8e94 alternated with de1dd7b2 on 32 quiet cores, three times each. With seeds 21 to 23, the dense chain reached 0.23 in 20.3, 20.2 and 20.4 s without lag (0.4.0: 21.5, 20.0, 20.7), and in 24.7, 24.8 and 24.4 s under moving lag (0.4.0: never).

| Job | 0.4.0 | With the fixes |
|---|---|---|
| 24 x 1 without lag, thousands of frames a second | 246, 262, 252 | 253, 256, 257 |
| The same under moving lag | 198, 204, 205 | 214, 211, 216 |
| Its loss under moving lag over that without | 1.02, 1.03, 1.06 | 1.07, 1.06, 1.05 |
| 4 x 2 PyTorch stages with a clipping hook: microbatches after 100 s | 11,464; 10,392; 11,984 | 10,312; 10,032; 11,768 |
| Its training loss at that time | 1.39, 1.46, 1.37 | 1.65, 1.68, 1.49 |

The dense chain ends lower with and without lag, but lag costs a larger share than before (bug 740).

The PyTorch job is 2 to 10% slower in each pair, with overlapping ranges. The likely cause is that its steps now wait for passes (bug 840). Its loss is higher too, at the default rate. That
is one reading of the progress line at unequal points of the decay, since a timeout ended every run before its held-out evaluation. The likely cause is that whitening no longer lengthens
the steps (bug 770). Neither cause was isolated. The lag-free reference of `test_lasting_lag_loss.py` also rose by 25%.

No fix was timed by itself, and those of the protocol were not timed on separate machines.
