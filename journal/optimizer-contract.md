# One owner of `lr`, and registered state

**Problem.** `lr` had two writers: Kinetic scaled it for each step, and the user's code could assign it. To tell them apart,
0.3.1 read the bytecode of hooks, passed a `float` subclass with two values, saved closures and globals, and replayed hooks.
That was 749 lines in four modules, and most of `schedulers.py`. Bugs 138, 191, 245, 298, 299, 300, 306, 323 to 325, 432 and 451 came
from it, and several came from each other's fixes. Five stayed open, and four of those gave a wrong rate without a warning.

**Decision.** Kinetic only observes values. After `step`, each group's `lr` must be the same object with the same value, or
the job stops. With `owns_learning_rate=True`, Kinetic never writes `lr`. Variables are saved if they are registered.

| Option | Result |
|---|---|
| Always scale the weight change, and never write `lr` | Needs no flag. In a prototype it broke a unit-norm constraint (norm 0.59) and moved MADGRAD's result by 88%, because the warm-up was scaled too. Rejected. |
| Compare only the value of `lr` | Misses `lr = base * 1.0` in step 0, after which `base` has the warm-up's factor (bug 299). |
| Compare only its identity | Misses `lr.mul_()` on a tensor. |
| Compare both | Misses a hook that advances `StepLR`, which assigns the same object except at its boundaries. So each scheduler's `last_epoch` is compared too. |
| Only `Pipeline(stateful=...)` | An object such as timm's scheduler needs the optimizer, which exists only inside `create_optimizer`. So that function can have a parameter `stateful`. |
| Register what the factory returns | Positions are no stable names across an edit. Rejected. |
| Load a shared object's state before each step, and its initial state after it | Needs no registry, but calls `load_state_dict` twice a step, and some schedulers assign `lr` in it. Instead the state is swapped only when another optimizer of the process uses the object. |
| Trust the user to register | A Noam hook with the flag and an unregistered counter would repeat its warm-up at each failover, which the user does not see, unlike a resume. |
| A trial failover at start | Chosen: 3 steps, a save, and 2 more steps with the old and with a new optimizer. Rates must be equal, and weights within 1e-5. The generators that hooks refer to are seeded for it, since an own generator is allowed. |
| Trial steps for every optimizer subclass | They would allocate the whole state of Shampoo or Prodigy at start. A subclass that assigns `lr` stops the job in step 0 instead. |

**The deleted tests' programs** are the rows of `tests/unit/test_contract_optimizers.py`, through two changes of leader.

| Rows | Without the flag | With it, and nothing registered |
|---|---|---|
| 37 | PyTorch's weights | PyTorch's weights |
| 84 | Refused with the remedy | PyTorch's weights |
| 35 | Refused with the remedy | Refused by the trial failover |
| 2 | Refused with the remedy | Restart their variables, as a resumed PyTorch loop does |
| 1 | Restarts its variable | Restarts its variable |

After 60 steps in one process with one change of leader, the examples `attention`, `recipe`, `ctc` and `dense_pytorch` had the same
weights and held-out loss as in 0.3.1, bit for bit. That was before the learning rule changed.

The rows that restart are the remaining gap: a variable whose loss changes none of the first five steps. Finding it would need the
search through closures that was deleted.

**Real optimizers,** each on one stage with two replicas for 80 steps, under `backprop`, with the leader killed twice. The difference is
the largest one from the weights of an uninterrupted PyTorch loop. The noise is that between two such loops with the examples of the one batch in another order.

| Optimizer | Needs | Difference | Noise | Same bits as a run without kills |
|---|---|---|---|---|
| A Noam wrapper | The flag | 1.8e-7 | 2.4e-7 | |
| timm's `CosineLRScheduler` in a hook | The flag and `stateful` | 2.4e-7 | 2.9e-7 | |
| Adafactor of transformers with relative steps, with or without `AdafactorSchedule` | | 1.2e-7 | 1.5e-7, 1.2e-7 | |
| The same with `lr` | | 4.4e-4 | 0.012 | Yes |
| Prodigy; with a cosine schedule | | 0.0066; 1.8e-4 | 0.016; 3.7e-5 | Yes |
| MADGRAD | | 4.5e-7 | 1.4e-6 | |
| `DAdaptAdaGrad` | | 4.5e-8 | 6e-8 | |
| `DAdaptSGD` | | 0.51 | 0.55 | Yes |
| `DAdaptAdam`, `DAdaptLion` | | They diverge on this toy problem, and the job exits 1 | 24 for the first | Yes |

**Found on the way.** A wrapper whose `state` and `param_groups` are properties, as a Noam wrapper's are, raised at each load. One whose
`state_dict` nests that of the wrapped optimizer got the saved `lr` and then the replayed schedule on top. Both are fixed. At first, a scheduler's wrapper of a subclass's
`step` counted as the user's code, so such an optimizer made trial steps.

**Old runs.** `optimizer/hooks/*` is ignored. A rate that a hook had assigned (`kinetic_own_lr`) becomes `lr` under the flag. With neither the
flag nor a scheduler it is refused, because a hook that assigned only at a past milestone would otherwise return to its peak rate unnoticed.
A run of 0.3.1 with the schedule 0.01 / sqrt(step) was stopped after 107 steps. Ported to `create_scheduler`, it resumed at the exact rate. With the
flag and a registered counter it resumed at 0.01, with a warning, so the upgrade step recommends the scheduler for a saved run.
