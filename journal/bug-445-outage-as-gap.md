# Bug 445: a replica withheld its sum for twice the length of an outage

- **Found by** an independent, model-run check of the fix of bug 414.
- **Symptom.** After a pause of 12 s upstream, the job made no step for 42 s instead of 21. One run with the fix took 27 s.
- **Cause and fix.** The outage counted as the gap between batches. The second longest gap is used now.
- **Test.** `test_outage_does_not_count_as_the_gap_between_batches`.
- **Cost.** Up to two more pending sums. Two long gaps in one step can still delay it by up to 24 s.
