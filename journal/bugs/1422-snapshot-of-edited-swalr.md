# 1422: a resume with an edited `SWALR` continued from the old schedule's rate

- **Found by** a model-run tester of the fix of bug 1110, which caused it. No release had it.
- **Symptom.** A job was stopped after step 1,100 and resumed with `swa_lr` 0.02 instead of 0.001. Its last rate was 0.03663; plain PyTorch's new schedule has 0.03782.
- **Cause.** `SWALR` keeps its target in the parameter groups and computes each rate from the previous one. The snapshot's digest had only the groups' `lr`.
- **Fix.** The digest has every plain entry of the groups. The same job now ends with PyTorch's rate in all digits.
- **Test.** The `averaging` cases of `tests/unit/test_schedule_snapshots.py`.
- **Cost.** A resume that edits another hyperparameter, such as the weight decay, replays the scheduler from step 0 once.
