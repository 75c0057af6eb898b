# 1400: every step hook paid for the fix of bug 960

**Found by** an independent, model-run check of that fix. No release had it.

**Symptom.** A stage whose hook only clipped gradients, logged or advanced a scheduler sent three times the weight bytes and saved 2.5 more copies of its weights.

**Cause.** Any hook selected `BoundedLookahead`.

**Fix.** A pre hook cannot bound the weights that passes use, so it never selects it. The operators of post hooks are observed in every step, until one writes to a weight or branches on a boolean tensor after
reading one. An assignment to `data` and a change through NumPy count too. From that step on the stage is bounded, and its saved state says so. It is also bounded until its first step, and always with a replaced `step`.

| Rejected without a run | Reason |
|---|---|
| Deciding from the trial steps | A hook may first write later. |
| Comparing the values around the hook | A clamp changes none until a weight reaches its bound, and the look-ahead gets there first. |
| Counting each read | A log of the weights' norm would change the training's result. |

On workers, a stage of 12.6 million parameters with two replicas gave these float32 copies of them. The peak is the leader's resident size above that of a tiny stage, on a busy host, in single runs.

| Post hook | Largest file | Disk bound | Leader's peak |
|---|---|---|---|
| None | 7.6 | 11.1 | 16.2 |
| Logs, before | 10.1 | 14.1 | 26.4 |
| Logs, after (two runs) | 7.6, 7.1 | 14.1 | 23.1, 18.4 |
| Clamps | 10.1 | 14.1 | 22.5 |

Followers peaked at 5.4 to 7.9, but at 15.9 in the run with 23.1, where the leader had probably changed.

**Tests.** `test_hook_that_writes_no_weight_has_the_steps_and_bytes_of_an_optimizer_class` and `test_each_form_of_write_bounds_the_passes`.

**Cost.** A Python call for each operator of a post hook and two sweeps over the weights, until its first write; not timed. The disk bound still allows for the copies with any post hook.
A hook that writes only after it has compared a Python number is unbounded until then, as in release 0.4.0. That is an expected failure of the second test.
