# 982: nothing undoes a growth that slows the job (open)

- **Symptom.** In the simulator, 2 x 2 with 10 MB of weights on links of 100 MB/s fell from 23 to 12 batches a second when 8 machines joined.
- **Cause.** `StepModel` ignores that a leader's traffic grows with its replicas, and nothing compares the rates before and after a move.
- **Not built.** That comparison needs the earlier rate in the pool record, a way to dismiss workers, and a rule for lag that begins meanwhile.
- **Test.** `tests/known_bugs/test_needless_delays.py`.
