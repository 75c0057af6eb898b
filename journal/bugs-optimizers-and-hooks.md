# Bugs: optimizers, schedulers and hooks

**Common cause.** `lr` had two writers, and Kinetic tried to discover and save the variables of the user's hooks by reading
bytecode. The [optimizer contract](optimizer-contract.md) has replaced that with one owner and registered state. Each entry
describes the code at the time of its fix.

## 6: Flat vectors were matched by position

**Found by** the model-run `reports` and `recipes` checks.

**Symptom.** Replicas that registered their parameters in different orders exchanged weights between layers, a restore
gave each parameter another's moments, and freezing a layer under `average_decay` overwrote the others.

**Cause.** Each process built its flat layout in the order of its own `named_parameters`, and no saved vector recorded
its layout.

**Fix.** The job record keeps each stage's tensor names, shapes, ties and order (`backends/signature.py`). Every process
uses that order, and refuses a factory that returns other tensors. Each version records the layout of its vectors, which
`state_layout.py` rearranges by name, so layers may also be frozen or unfrozen. Sorting the names was rejected, because
every earlier state would have needed conversion.

**Cost.** New fields in the job record and the tensor `optimizer/layout`. Versions of 0.3.0 have no recorded order, so
their first load still assumes the factory's present one.

## 8: Optimizer state was not saved whole

**Found by** the model-run `recipes` and `reports` checks.

**Symptom.** A step count in `state_dict()` restarted at each resume, int8 state became float32, and bfloat16 state
failed the first commit.

**Cause.** Only `state_dict()["state"]` was saved, through `Tensor.numpy`, and `Optimizer.load_state_dict` casts each
tensor to its parameter's dtype.

**Fix.** All entries are saved, with changed attributes, group values that change in place, and wrapped optimizers.
`state_encoding.py` keeps dtypes and container types, and the uncast values are put back after the load. A first attempt
broke an optimizer that shares its groups with a wrapped one, because `load_state_dict` replaces them; they now keep
their identity.

**Cost.** New entries in the optimizer's `structure` tensor. An object of a user's class in the `state_dict` still stops
the job at its first commit, with its type.

## 62: Stages before a `detach()` were decayed

**Found by** the model-run `recipes` check.

**Symptom.** The first stage of a linear probe's encoder went to zero under Adam with weight decay.

**Cause.** A stage sent zeros for an input without a gradient, and a head trained its stage regardless.

**Fix.** A missing gradient crosses the boundary as missing. A head's gradient is dropped for each output that the
newest true gradient did not reach; until a process has seen one, the dry run's graph decides.

**Cost.** A gradient message may hold nil entries. A `detach()` that begins in mid-run stops the head only once its
gradient arrives.

## 63: A wrapped or hooked scheduler ran at twice its rate

**Found by** the model-run `recipes` and `reports` checks.

**Symptom.** A cosine inside a warm-up wrapper reached 0 in the middle of the job, and a scheduler in a step hook
advanced twice a step.

**Cause.** Every scheduler that was constructed was stepped, unless it was in an attribute named `_schedulers`.

**Fix.** A scheduler in any attribute of another is left to that one. A hook's call counts as the step's advance. A hook
that advances it in only some steps stops the job, because a resume replays the schedule from the job's progress.

## 76: A step hook saw a rescaled gradient

**Found by** the model-run `recipes` check.

**Symptom.** Under the default rule, a pre-hook of AdamW got a gradient 22 times too large.

**Cause.** AdamW counted as scale-invariant by its type alone, so its gradient was normalized.

**Fix.** An optimizer with step hooks gets the unnormalized gradient.

**Cost.** A resumed run with such a hook has moments of the former scale until they have decayed.

## 138: A learning rate that a step hook set was discarded

**Found by** an independent, model-run check of recipes.

**Symptom.** A warm-up scheduler in a post-hook left the rate at 1e-6.

**Cause.** Each step scaled `lr`, and then wrote the former value back.

**Fix.** Without an `LRScheduler`, a rate that the user's code sets is kept in its group, is saved, and replaces the
job's schedule. From then on the rule's factor scales the change of the weights instead of the rate.

**Cost.** A copy of the weights in such steps, and the key `kinetic_own_lr` in the groups of an optimizer with the
user's code.

## 139: An optimizer's random numbers changed dropout masks

**Found by** an independent, model-run check of recipes.

**Symptom.** 25 of 1,002 microbatches got other masks in a repeated run.

**Cause.** The optimizer's thread drew from the global generator while a pass had seeded it.

**Fix.** A leader's first step with the user's code runs seeded, under the passes' lock. If it draws random numbers, so
do all later steps. An optimizer that first draws in a later step is not detected.

**Cost.** Such an optimizer's steps no longer overlap with forward passes.

## 172: a stage without trust stepped unused parameters

**Found by** an independent, model-run check of the learning fixes.

**How it showed.** In fine-tuning, a parameter that had a gradient in 100 of 800 steps was decayed in 624.

**Cause.** The flags of late gradients were cleared only in a step in which the head ran, and a head without trust runs in one of 8.

**Fix.** A stage without trust takes all its gradients at once, so it clears the flags at every step.

**Test.** `test_stage_without_trust_steps_a_parameter_only_with_its_true_gradient`. **Cost.** None.

## 180: Schedulers that the factory did not return were stepped

**Found by** a model-run check of recipes against plain PyTorch.

**Symptom.** With one scheduler selected from a dictionary, the weights ended 21% from PyTorch's.

**Cause.** Every scheduler that was constructed was stepped.

**Fix.** If a factory returns a scheduler, those of its others that the result does not refer to are ignored. A related
fault is fixed too: a tensor `lr` that a hook changes in place became a float.

**Cost.** A factory that relied on an unreturned second scheduler must return a `ChainedScheduler`.

## 191: A rate that a hook changed kept that step's factors

**Found by** a model-run check of recipes against plain PyTorch.

**Symptom.** After `group["lr"] /= 2` in step 50, a stage kept 0.0097 instead of 0.05. After a first fix, `float(lr) / 2`,
`max(lr * 0.5, floor)` and `if lr > floor` still went wrong.

**Cause.** The hook read the rate times the warm-up's and the rule's factors, and its result was saved as the new rate.

**Fix.** The rate is a float that carries both values through arithmetic. A hook whose bytecode assigns to an item `"lr"` reads
the unscaled one, while its tensor operations get the scaled one, so it may also decay weights. Other code reads the scaled one.

**Cost.** Such a hook logs the rate without the warm-up, and loses that factor if it passes `float(lr)` to a tensor operation.

**Open**, with an `xfail` test: the same computation inside the optimizer's own `step`, or with a variable as the key. Running
such a `step` at the unscaled rate and scaling its change of the weights passed that test. It was undone, because it extends
[bug 245](bugs-learning.md) to the whole warm-up of any optimizer whose assignment never runs.
Calling such a `step` as a hook is called, with unscaled numbers and scaled tensor operations, was tried too. It did not pass that test, and
broke six tests of bugs 245 and 299, because `float(lr)` loses the warm-up.

For a variable as the key, counting every such store in a function that has the constant `"lr"` passed its `xfail` row. It was undone,
because it repeated bug 300 in a hook that decays other entries of a group in a loop and only reads the rate.

## 199: A wrapper of `optimizer.step` saw rescaled gradients

**Found by** a model-run check of recipes against plain PyTorch.

**Symptom.** It saw gradients 9 times larger than a step hook did.

**Cause.** Only hooks and subclasses counted as the user's code.

**Fix.** A replaced `step` on the instance counts too, unless PyTorch replaced it.

## 200: A Lookahead wrapper lost its slow weights

**Found by** a model-run check of recipes against plain PyTorch.

**Symptom.** After a restore the weights were 6% from an uninterrupted run's.

**Cause.** The wrapper's `state_dict` was the inner optimizer's, and its own `state` was not saved.

**Fix.** A wrapper's own `state` is saved by parameter name.

**Cost.** A new optional entry in the optimizer's saved state.

## 298: A hook's schedule started again after a failover

**Found by** a model-run review of the fix of bug 191, in one process.

**Symptom.** A hook that sets `lr / step` from a counter in its closure gave 0.01 instead of 0.00167 after a resume.

**Cause.** Only the optimizer's own state was saved.

**Fix.** For a hook or a step wrapper that assigns the rate, the variables that it has changed are saved too, including tensors and new
entries ([bug 323](bugs-optimizers-and-hooks.md)). Refusing it at start would have refused an ordinary recipe.

**Test.** `test_the_counter_of_a_hook_that_sets_the_rate_survives_two_resumes` and
`test_a_hook_that_sets_the_rate_from_the_previous_gradient_survives_a_resume`.

**Cost.** Those variables are saved under `optimizer/hooks/`.

**Open**, with an `xfail` test in `tests/unit/test_pytorch_hook_state.py`: a hook that needs a replay but uses tensors of the training starts
anew, with a warning. Restoring its numbers caused bugs 306 and 325, and converting them bug 324. A hook that assigns no rate starts anew
too. Saving its variables passed its `xfail` test, and was undone: a logger's restored flag then skipped the setup that a new process
needs (`test_a_logging_hook_repeats_its_setup_after_a_resume`).

Two more variants have `xfail` tests, both for a worker that leads again. A module-level iterator cannot be rewound, and replaying it
anyway advanced it twice. A module-level tensor of over 10,000 elements is not copied for a rewind, since it may be as large as the weights.

## 299: An optimizer's base rate kept the first warm-up factor

**Found by** an independent, model-run check of the fix of bug 245.

**Symptom.** A `step` with `lr = group.setdefault("base_lr", lr) * 0.995**step` trained at 1/200 of the rate.

**Cause.** Its first step assigns an equal value, so the one trial step saw no assignment, and step 0 got the scaled rate.

**Fix.** If `step` has an assignment, a second trial step follows with another factor. Step 0 gets the unscaled rate if that step
changes the rate, or if the first step's rate is still stored after it. An assignment of an equal value then counts.

**Test.** `tests/unit/test_pytorch_rate_recipes.py`, which has the recipes of bugs 138, 191, 245, 298, 299 and 300 in one table.

**Rejected.** Counting every assignment in the first trial step would remove the warm-up from `lr *= 1.0`, and so repeat bug 245.

**Cost.** One more trial step at start for such an optimizer.

**Limits.** A base that is computed from the rate, and first assigned after step 1, belongs to the open part of bug 191. A hook
keeps the warm-up until it assigns a different value.

## 300: A hook that logged the rate read it without the warm-up and decay

**Found by** an independent, model-run check of the fix of bug 191.

**Symptom.** With `statistics["lr"] = group["lr"]`, a hook's weight decay of `exp(-0.5 * lr)` ended at a loss of 2.874 instead of 2.7035.

**Cause.** A store to the key `"lr"` of any dict counted as an assignment of the rate.

**Fix.** A store does not count if its target is known to be no group: a local variable that only gets new dicts, or a global, a
closure variable or an attribute that holds a dict without `"params"`. Nor does one whose value is `x["lr"]` or `float(x["lr"])`,
whatever its target, since a copy computes no rate.

**Cost.** None in a step.

**Open**, with an `xfail` row: any other value, stored in an argument, an alias or an item, such as `history[step]["lr"]`. That target may be a group, as
in the row `191-logging`, so ignoring it would repeat bug 191. A trial step cannot decide, because the store may first run much later.
Ignoring stores to arguments and items passed the row for an argument. It was undone, because it broke 14 tests of hooks that do assign
the rate. Each of the three targets has an `xfail` row.

## 306: A restore with a larger step kept a hook's counter in old steps

**Found by** an independent, model-run check of the fix of bug 298.

**Symptom.** `rate * (1 - step / step_count)` was negative, and the loss rose from 2.75 to 8,400.

**Cause.** The counter was restored as saved, while `step_count` was in steps of the new size.

**Fix.** With another step size, the hook is replayed ([bug 323](bugs-optimizers-and-hooks.md)). Converting the counter caused bug 324.

**Cost.** One call of the hook for each trained step, at the restore.

## 309: A resume reset a hook's flags and some of its counters

**Found by** an independent, model-run check of the fix of bug 298.

**Symptom.** A decay that a flag guarded was applied twice.

**Cause.** Only `int` and `float` were saved, and no attributes of plain objects.

**Fix.** Booleans, `itertools.count` and the numbers of objects with no method but `__init__` are saved too.

**Cost.** A few more saved numbers.

## 323: A hook's flag was restored without the list that it guards

**Found by** an independent, model-run check of the fixes of bugs 306 and 309.

**Symptom.** A hook that fills its base rates under `if not is_initialized` raised `IndexError` after a restore. Release 0.3.0 ran it.

**Cause.** Only numbers were saved, which gave the hook a state that it had never been in. Bugs 324 and 325 have the same cause.

**Fix.** No variable is interpreted. All are restored if all could be saved and the settings are the same. Otherwise the hook is replayed from
its initial state, as a scheduler is. If that fails, none is restored, as in 0.3.0, and a warning gives the cause.

**Rejected.** Replaying at every load would repeat a hook's log at each failover, and cannot serve a hook that uses gradients.

**Cost.** Each save computes a checksum of the hook's variables. A replay calls it once for each trained step, with its side effects.

## 324: A restore with a larger step applied a hook's decay twice

**Found by** an independent, model-run check of the fixes of bugs 306 and 309.

**Symptom.** `if step == 200: lr *= 0.1` ended at 2e-5 instead of 2e-4.

**Cause.** The counter was converted from 300 to 150, but the decayed rate was kept.

**Fix and cost.** The hook is replayed; see [bug 323](bugs-optimizers-and-hooks.md).

**Test.** `create_milestone_hook` in `tests/unit/test_pytorch_hook_state.py`.

## 325: An extended run kept a hook's countdown

**Found by** an independent, model-run check of the fixes of bugs 306 and 309.

**Symptom.** `rate * remaining / step_count` was negative, and the loss rose from 2.95 to 110.

**Cause.** The saved 0 replaced a countdown that started at the new length.

**Fix and cost.** The hook is replayed; see [bug 323](bugs-optimizers-and-hooks.md).

**Test.** `create_countdown_hook` in `tests/unit/test_pytorch_hook_state.py`.

## 362: a rate hook's dict keyed by parameter blocked the resume

- **Found by** an independent, model-run check of the fixes of bugs 323 to 325.
- **Symptom and cause.** The keys were saved by value and restored as other tensors, so the hook raised KeyError.
- **Fix.** A parameter, and the result of `id` for one, is saved as its name.

## 363: an extended run applied the decays of two lists of milestones

- **Found by** an independent, model-run check of the fixes of bugs 323 to 325.
- **Symptom and cause.** The rate ended at 2e-7 instead of 2e-5, because only single numbers counted as the hook's settings.
- **Fix.** So do collections of up to 64 numbers.

## 364: a replay added to a global counter of an earlier term

- **Found by** an independent, model-run check of the fixes of bugs 323 to 325.
- **Symptom.** When a worker led for a second time, the rate jumped, and was 0 for the last 300 of 1,500 steps.
- **Cause and fix.** The global still had its old value. In the same job, changing numbers now first get their saved initial values.
- **Cost.** None. The fix of bug 386 extends this to tensors, lists and objects.

## 365: a timestamp in a rate hook restarted its schedule

- **Found by** an independent, model-run check of the fixes of bugs 323 to 325.
- **Symptom and cause.** `start_time = time.time()` counted as a changed setting, and the replay failed on the gradients.
- **Fix.** If a replay fails in a job with the same length, step size and rates, the saved variables are loaded.

## 366: a rate hook's iterator restarted silently

- **Found by** an independent, model-run check of the fixes of bugs 323 to 325.
- **Symptom and cause.** An iterator's position is not visible, so nothing counted as changed.
- **Fix.** A hook with an iterator is replayed.
- **Cost.** A replay repeats what the hook logs. The fix of bug 385 extends this to generators and global iterators.

## 375: a resume ignored an edited initial value of a rate hook

- **Found by** an independent, model-run check of the fixes of bugs 362 to 368.
- **Symptom and cause.** It trained at ten times the rate, because the fix of bug 364 rewound every changing number.
- **Fix.** Only globals are rewound.

## 376: a rate hook with an IntEnum could not resume

- **Found by** an independent, model-run check of the fixes of bugs 362 to 368.
- **Cause and fix.** Its `repr` is no literal, which raised SyntaxError. Such a value is not rewound.

## 377: a failed replay ended a rate hook's generator

- **Found by** an independent, model-run check of the fixes of bugs 362 to 368.
- **Symptom and cause.** The resume failed with StopIteration, because the replay's guard raised inside a generator that uses tensors.
- **Fix and cost.** The fix of bug 366 was first undone for generators. Since the fixes of bugs 385 and 387, they are replayed again.
- **Test.** `test_a_generator_that_a_replay_closes_starts_anew_with_a_warning`, and the rows with `create_hook_with_tensor_generator`.

## 378: a rate hook's cached groups were restored as copies

- **Found by** an independent, model-run check of the fixes of bugs 362 to 368.
- **Symptom.** The rate stayed constant after a resume, or `id(group)` raised KeyError.
- **Cause and fix.** Only parameters were saved as references. Groups are too now.

## 381: an extended run applied the decays of two dictionaries of milestones

- **Found by** an independent, model-run check of the fixes of bugs 362 to 368.
- **Cause and fix.** Only keys that both jobs have were compared. A missing integer key now causes a replay.

## 384: a resume ignored an edited global of a rate hook

- **Found by** an independent, model-run check of the fix of bug 375.
- **Cause and fix.** Every process rewound it to its saved initial value. Only one that has led before does now.

## 385: a rate hook with a generator, or with ids as keys, restarts

- **Found by** an independent, model-run check of the fixes of bugs 362 and 377.
- **Symptom.** A generator restarts silently. A hook whose factory fills a dictionary keyed by `id(parameter)` restarts with a warning.
- **Cause.** A generator's position cannot be saved, and the paths of that dictionary's values contain the ids.
- **Fix.** Generators and module-level iterators are replayed, which the fix of bug 387 made safe. A path has the name of a parameter or
  a group instead of its id.
- **Test.** `test_a_hooks_generator_continues_after_a_resume`, `test_a_global_iterator_continues_in_a_new_process` and
  `test_a_hook_that_cannot_be_replayed_continues_after_a_resume`.
- **Cost and limits.** A replay repeats what the hook logs. Bug 298 lists the iterators that cannot be replayed, which now cause a warning.
  The check of a restore also prints that warning for a module-level iterator, although the workers replay it.

## 386: a replay added to the counter of a module-level object

- **Found by** an independent, model-run check of the fix of bug 375.
- **Symptom.** When a worker led for a second time, the rate jumped, and was 0 for the last 300 of 1,500 steps. It was never released.
- **Cause.** Only variables behind a global name were rewound, but this hook was a method of the surviving object.
- **Fix.** A process records the first values of its hooks' variables by the identity of the object that holds them. It rewinds those
  whose object has survived, including lists, tensors and added items.
- **Cost.** The objects of a process's newest rate hooks stay in memory, with the optimizer if one has it as an attribute or an item.

## 387: a failed replay exhausted a rate hook's `itertools.chain`

- **Found by** an independent, model-run check of the fix of bug 377.
- **Symptom.** A job whose rates came from a chain of two `torch.linspace` tensors could not resume. It was never released.
- **Cause.** The replay's guard raised for any tensor of several elements, and an exception ends a chain, as it does a generator.
- **Fix.** The guard raises only for the weights, their views and the optimizer's state. After a failed replay of a hook with an
  iterator, the optimizers are created again, so that the iterator is new.
- **Cost.** A second call of `create_optimizer` after such a failure.

## 392: a resume ignored an edit of only a changing variable's initial value

- **Found by** an independent, model-run check of the fix of bug 375.
- **Symptom.** It trained on at 0.0015 instead of 0.00015. It was never released.
- **Cause.** The initial values of changing variables were not compared, because a global's differs in a process's second term.
- **Fix.** Those that may be rates are compared (bug 421), after the rewind of bug 386.
- **Open,** as a part of bug 298 with `xfail` tests: another number, or a hook that cannot be replayed, keeps its saved value.
  An edit cannot be told from
  a timestamp, and starting anew for one restarts a sound schedule.

## 393: a milestone that a rate hook had removed was applied again

- **Found by** an independent, model-run check of the fixes of rate hooks.
- **Symptom.** After a resume, the rate stayed ten times too low. It was never released.
- **Cause and fix.** Only existing entries were saved. A removed item or attribute is now saved as a deletion.
- **Test.** The rows of `test_a_hooks_schedule_continues_at_the_trained_fraction` with `create_hook_with_pending_milestones`.

## 394: a rate hook's reference to a parameter's state became a copy

- **Found by** an independent, model-run check of the fix of bug 378.
- **Symptom.** After a resume, the rate stayed at 0.0011 instead of decaying. It was never released.
- **Cause and fix.** The cached dictionary was saved by value. The dictionaries and tensors of `optimizer.state` are now saved as references.
- **Cost.** With a rate hook, each save lists the state's tensors. Those that an optimizer replaces stay in memory until the next save.

## 412: some changes of a rate hook's milestones caused no replay

- **Found by** an independent, model-run reading of the fix of bug 381, and reproduced in one process.
- **Symptom.** After milestones with float keys or with dictionaries as values had moved, or one was added, the saved rate was kept.
- **Cause and fix.** Only removed integer keys with numeric values counted. Any difference in numeric keys does now, except in ids.

## 413: a rate hook's view of a weight became a copy

- **Found by** an independent, model-run reading of the fix of bug 378, and reproduced in one process.
- **Symptom.** After a resume, a `parameter.data` that the hook had cached on first use no longer followed the weight. It was never released.
- **Cause and fix.** It was saved by value. A view of a weight is now saved as the parameter's name, a shape, strides and an offset.

## 421: a changing timestamp replaced a hook's saved variables by a replay

- **Found by** an independent, model-run check of the fix of bug 392.
- **Symptom.** After a plain resume, the rate fell from 0.0016 to 0.00004. It was never released.
- **Cause.** The timestamp's initial value counted as an edit, and a replay sees neither the clock nor what `step` changes in a group.
- **Fix.** The fix of bug 392 is undone, except for floats in (0, 1], which may be rates or their factors.
- **Cost.** An edit of only another initial value is ignored again. It belongs to bug 298, with `test_a_replay_starts_from_an_edited_divisor`.

## 424: a replay added to a module-level dictionary with integer keys

- **Found by** an independent, model-run check of the fixes of bugs 386 and 392.
- **Symptom.** When a worker led for a second time, the rate jumped, and was 0 for the last 300 of 1,500 steps. It was never released.
- **Cause and fix.** Only added items with string keys were removed before a replay. Since the fix of bug 412, numeric keys are too.

## 432: a replayed hook always read step 0 from its optimizer

- **Found by** an independent, model-run check of the fixes of rate hooks.
- **Symptom.** After a resume at half the rate, a hook that reads `group["step"]` gave 0.00002 instead of 0.0008. It was never released.
- **Cause.** A replay resets the groups and never calls `step`, which counts there in FusedAdam, Adan and Prodigy.
- **Fix.** The replay advances each entry or attribute that the optimizer's code names, that equals the saved step count, and that no
  hook changes.
- **Open,** with an `xfail` row: other values that `step` changes. They can depend on the gradients of earlier steps, which are gone.
  Failing the replay at a read of one would not give the right rate either, and would restart the schedule of a hook that only logs it.

## 451: a replay overwrites a post hook's own counter (open)

- **Found by** an independent, model-run check of the fix of bug 432.
- **Symptom.** After `--from` at half the rate, the job trained at 0.00199 instead of 0.00022.
- **Cause.** The optimizer's code names `"step"`, so the hook's `group["step"]` is taken for the optimizer's.
- **Failed attempt.** Advancing the counters after the first step's post hooks fixed this, but gave a wrong rate to a post hook that
  reads the optimizer's counter. The fix of bug 432 stays, since several common optimizers count in their groups.
- **Test.** `test_a_replay_leaves_a_post_hooks_own_counter_to_it`, an expected failure.

## 453: a replay missed the optimizer's counter after an earlier restart

- **Found by** an independent, model-run check of the fix of bug 432.
- **Symptom.** The rate was 10 times too high, or 40 times too low after a change of the step size.
- **Cause and fix.** The hooks' step count was saved only with a changed variable, and follows the step size. The tensor
  `optimizer/hooks/counts` now always has both counts.
- **Cost.** 16 bytes in the versions of a stage with such a hook.
