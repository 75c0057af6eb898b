# 1071: routing can give one of equal replicas nearly all batches (open)

- **Symptom.** In one trace at 3 x 4, a replica ran 3.7 of a step's 4 batches ([planning.md](../planning.md)). The inferred cause was that an idle replica's passes take 2.2 times as long.
- **Tried to reproduce.** In the simulator, a pass took 2.2 times as long after an idle time of 1, 2, 4 or 8 ms. In all 10 runs, a stage's replicas ran the same number of batches to within 1%,
  also in the five in which three of them had been 12 times slower for 3 s. So that cause alone does not explain the trace. `Divider` is unchanged, and no test shows the bug.
