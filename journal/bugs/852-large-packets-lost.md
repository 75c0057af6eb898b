# 852: A machine that lost only full-size packets stalled the job

- **Found by** the model-run `core` check (`replica_without_weights_keeps_batches`).
- **Symptom.** One follower got neither weights nor activations, kept its share of the batches and showed as running. Saves stopped for 13 to 27 s at a time.
- **Cause.** A lost packet blocks its TCP connection. The peer still answers probes, which are small, so the link's timeout is extended for 8.5 F,
  as for a retransmission. The follower's reports and syncs are small too, so nothing marked it as unfit.
- **Fix.** `network/black_hole.py` gives the whole process a verdict: links from two other hosts are silent after two extensions, and no other host's
  read of 1,200 bytes has arrived for F. All its replicas and standbys are then stranded, and its leaders hand over. The verdict ends 3 F after the last blocked link.
- **Tests.** `tests/unit/test_black_hole.py`, `tests/simulation/test_large_packet_loss.py`.
- **Measured.** With `lasting_faults.py` on 4 shared cores, the longest gap between saves was 2.0 to 2.5 s, over seven faults of 12 to 30 s on followers and leaders of 3 x 2 and 6 x 1.
- **Cost.** A machine returns to work up to 3 F after its links do. No format changes.
- **Failed attempt.** A follower was stranded once its subscription to the leader had timed out without weights. That passed in the simulator, whose
  blocked link closed after F, and failed on real processes: their logs show the first link closing after about 12.7 s, when the fault was already over.
  The simulator's test now keeps the link open for 8.5 F.
- **Wrong guess.** That handovers to the machine's standbys lost their data. In the logged run no term changed during the fault.
- **Rejected.** Fewer extensions, or a full-size probe, would also close healthy links under random loss, and a reopened link blocks again at once.
- **Not covered.** A process that loses only inbound packets and whose large messages all come from one host, and a single link (bug 1321).

## Outbound packets

- **Symptom.** If only the large packets that left one machine of 3 x 2 were lost, nothing was saved for 19.5 s of a fault of 20 s, as a follower and as a leader.
- **Cause.** Its peers each had one blocked host, and it had none.
- **Fix.** The same detector judges the other direction. A connection is blocked once TCP has timed out twice after a large write, while the peer is heard. The process is then stranded,
  counts as [lossy](990-random-packet-loss.md), and resets its blocked connections, since an end marker would wait behind the lost packet. Its leaders resign, since a transfer would not arrive.
- **Failed attempt.** That alone left a follower stalled whose only large messages were its sums. While one host is blocked, echoes to the others are now padded to a full packet.
- **Measured.** The longest gap between saves was 1.5 to 3.5 s, over seven faults of 20 s in 3 x 2, 6 x 1 and 2 x 3 under `backprop`, and 1.75 and 2.75 s with both directions blocked.
- **Cost.** A leader's unsaved steps are repeated. Each return of a machine that is still faulty stalls the job for about 2 s, so a relapse now doubles the verdict's 3 F, up to 192 F, in both directions.
