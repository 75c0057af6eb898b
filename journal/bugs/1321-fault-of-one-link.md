# 1321: a fault between two machines is blamed on neither (open)

- **Found by** a model-run check of the fixes of bugs 852 and 990, whose verdicts need links with two hosts.
- **Symptom.** In the simulator, 20% loss between two neighbours of 6 x 1 cut the rate from 25 to 6 batches a second. On real workers of 3 x 2, the loss of the large packets
  from a leader to its follower left gaps of 11 s between saves. Two faults between the leaders of neighbouring stages cost little there.
- **Not built.** One end could give up its work. But each neighbour of a faulty machine also sees one bad link until that machine has its verdict, and an idle link would cost a machine for nothing.
- **Test.** `tests/known_bugs/test_needless_delays.py`, for random loss.
