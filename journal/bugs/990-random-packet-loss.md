# 990: random packet loss on one machine slowed the whole job

- **Found by** a model-run check of the fix of bug 852. It is also in 0.4.0.
- **Symptom.** With 20% of one machine's packets lost, 3 x 2 fell from 100 to 124 saved steps a second to 13 or 14.
- **Cause.** Its links stay open and its passes stay fast, so it kept its batches and terms while each loss delayed a link by 200 ms or more.
  The test of round trips needs four late echoes in a row.
- **Fix.** `network/packet_loss.py`. Each process counts the segments that its kernel has sent and retransmitted to each host, less the duplicates that the
  peer has reported, and an echo's reply carries the peer's counts. The machine is lossy if, for F (2 F with two hosts), more links lose over 2% than are known to be clean,
  and it loses 8 times the peers' usual share. It then counts as 100 times slower, so routing, standbys, relays and handovers avoid it, and commits ask its disk last.
- **Tests.** `tests/unit/test_packet_loss.py`, in part with losses in the kernel, and `tests/simulation/test_packet_loss.py`.
- **Measured.** Saved steps a second before a fault of 20 s and in its second half, in single runs on 4 cores of an overloaded machine. Network namespaces dropped the packets.

  | Job | Loss | Before the fix | With it |
  |---|---|---|---|
  | 3 x 2 | 20% inbound, a follower | 124 to 14 | 77 to 93 |
  | 3 x 2 | 20% outbound, a leader | 100 to 13 | 87 to 53 |
  | 3 x 2 | 50% outbound, a leader | | 89 to 117, after a gap of 3.75 s |
  | 3 x 2 | 3% inbound, all machines | | 101 to 72, without a verdict |
  | 6 x 1 | 20% outbound; inbound | | 66 to 65; 67 to 52 |
  | 2 x 3, `backprop` | 20% outbound; inbound | | 153 to 162; 149 to 162 |

- **Cost.** 1 ms a tick for 100 open links with other hosts, or 0.5% of a core, and about 30 bytes an echo. A repaired machine returns to work 4 F after the last evidence, doubled for each relapse up to 256 F.
- **Wrong guesses.** That comparing the affected links with the peers' usual share suffices: with 3% loss everywhere, the affected ones are the unlucky ones, and modelled hosts got verdicts.
  That a host between two lossy ones would be acquitted within F. That congestion loses less than a bad cable: behind ports of 50 and 200 Mbit/s with 96 KiB of buffer, three leaders in a row lost
  5 to 10% and got the verdict. Links that together carry over 3,000 segments a second must therefore lose 12%, so a machine that loses less and stays busy keeps its work.
  Ignoring such links altogether missed 20% loss at the leader of 1 x 6 with width 256 in 3 of 4 faults. With the 12% it was found in 3 of 3, but two congested leaders got the verdict
  too, at rates like those without it (5 against 6, and 2 against 2 steps a second). In one of those three faults, the leader had not handed over after 20 s.
- **Rejected.** A share of late echoes, which a peer's long pass causes too. Stranding the machine: a wrong verdict on several could stop a stage.
- **Not covered.** Links between zones, and a single link (bug 1321).
