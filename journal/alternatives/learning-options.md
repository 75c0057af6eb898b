# Learning options that were removed

All of them ran at commit 50aaeb8 (release 0.2.0), which holds their code and tests. Stored jobs that name them still open.

| Option | Code at 50aaeb8 | Why it left |
|---|---|---|
| `training.backward_weights = "current"` | `learning/dense.py` | Its gradients did not match their version tags, which voids P2, and runs under lag diverged ([learning-kernels.md](../learning-kernels.md)). |
| `training.stash_activations` | `learning/dense.py` | It saved 3 to 5% of the numerics, and whole runs were no faster ([learning-kernels.md](../learning-kernels.md)). |
| `predictor.kind = "regression"` | `learning/predictors.py` | Held-out loss 0.954 against 0.234 on the depth task at a delay of 50 steps ([learning-rule.md](../learning-rule.md)). A saved predictor of this kind is replaced by a new head. |
| `predictor.match_weight` | `learning/predictors.py`, `backends/pytorch/heads.py` | Two more head passes a batch, for 0.415 against 0.409 on the depth task. |
| `predictor.staleness_weighting` | `learning/staleness.py` | Four forms lost to `relative` ([learning-staleness.md](../learning-staleness.md)), which the bias's ramp replaces ([learning-trust.md](../learning-trust.md)). |
| The drift monitor's damping and pauses | `learning/drift.py`, `benchmarks/quality/faults.py` | They slowed healthy runs and could leave a job paused for ever ([learning-drift.md](../learning-drift.md)). `learning/divergence.py` replaces them. |
| The exact correction of each batch | `learning/terms.py`, `learning/dense.py` | It stashed a weight-sized array for each batch, or made a second backward pass. Pooled estimates reach the same loss ([learning-trust.md](../learning-trust.md)). |
| The NumPy head for PyTorch stages | `backends/pytorch/heads.py` | It copied every activation to the host. |

These last ran at commit 480e38d, in `backends/dense/stage.py`.

| Option | What it did | Why it left |
|---|---|---|
| `predictor.transport_weight` | Added `weight * mean(s^2) * (output - input)` to the synthetic gradient s | It made long runs unstable ([learning-stability.md](../learning-stability.md)). |
| `predictor.feedback_fraction` | Sent true gradients for the leading rows of each batch only | 0.25 raised the loss by 40% on tasks that need depth ([sampled-feedback.md](../sampled-feedback.md)). |
| The early pass | Kept the results of an early gradient for its repetition as a true one | A true gradient is now sent once. |
