# 990: random packet loss on one machine slows the whole job

**Found by** a model-run check of the fix of bug 852. It is also in 0.4.0. **Open;** no fix was tried.

**Symptom.** With 20% of one machine's inbound packets lost, the job fell from about 200 to about 20 saved steps a second.

**Likely cause.** Its links stay open and its passes stay fast, so it keeps its batches and terms while each loss delays a link by a retransmission timeout.

**Test.** `tests/known_bugs/test_packet_loss.py`, which is expected to fail. It models a loss as that delay; the simulated rate falls to a quarter.
