# 721: the last step waited after a hung pass

- **Found by** the simulator.
- **Symptom.** After a pass had hung for 80 s, the job's last, partial step closed 33 s later.
- **Cause.** A replica waits for the rest of its share for at least the time of one batch. It took that time from its capacity, which the hung pass had cut to a hundredth.
- **Fix.** That wait is at most F, or the usual time of a batch if that is longer. The simulated job now ends 1.4 s after the pass.
- **Test.** `test_last_partial_step_closes_soon_after_a_hung_pass` in `tests/simulation/test_stalls.py`. It was not run on real workers.
- **Cost.** A very slow replica may send its share in more sums. Not measured.
