"""Optimizer code that reads or assigns `lr`, or has its own variables, against plain PyTorch (docs/contract.md).

Each program of `PROGRAMS` trains through two changes of leader, without and with `owns_learning_rate`.
"""

import copy
import enum
import io
import itertools
import math
import time
from collections import defaultdict, deque
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch import nn
from torch.optim import lr_scheduler

from kinetic.backends.pytorch.optimizers.rate_owners import RateOwningOptimizer
from kinetic.backends.pytorch.torch_internals import list_step_hooks
from kinetic.errors import ConfigError, DataError
from kinetic.learning.schedule import StepRate
from kinetic.pytorch import Pipeline
from tests.pytorch_support import Chain, convert_to_tensors
from tests.unit.test_pytorch_optimizers import STEP_COUNT, SometimesUnused, create_adamw
from tests.unit.test_pytorch_optimizers import create_chain as create_plain_chain
from tests.unit.test_pytorch_step_hooks import VelocitySgd, reduce_rate

EXACT = "the weights of an uninterrupted PyTorch loop"
RESTARTS = "the weights of a PyTorch loop that resumes from optimizer.state_dict(), and so restarts other variables"
NEEDS_FLAG = "Pipeline(owns_learning_rate=True)"  # in the refusal
NEEDS_STATEFUL = "Pipeline(stateful=...)"
LEARNING_RATE, WARMUP_STEPS, TERMS = 0.01, 50, (range(2), range(2, 8), range(8, 12))
STATISTICS = {}


# These functions are called with the optimizer's only parameter group in each step.
def count_step(group):
    group["count"] = group.get("count", -1) + 1
    return group["count"]


def decay_weights(group):
    for parameter in group["params"]:
        parameter.data.mul_(math.exp(-5 * group["lr"]))


def multiply_rate(group):
    group["lr"] *= 0.7


def halve_rate_once(group):
    if count_step(group) == 3:
        group["lr"] = max(float(group["lr"]) / 2, 0.001)


def halve_and_log_rate(group):
    STATISTICS["lr"], target = group["lr"], {}
    if count_step(group) == 3:
        target = group
    target["lr"] = max(float(group["lr"]) / 2, 0.001)


def decay_base_rate(group):
    group["lr"] = group.setdefault("base_lr", group["lr"]) * 0.9 ** count_step(group)


def decay_base_rate_in_intervals(group):
    group["lr"] = group.setdefault("base_lr", float(group["lr"])) * 0.5 ** (count_step(group) // 4)


def decay_base_rate_later(group):
    group.setdefault("base_lr", group["lr"])
    if (step := count_step(group)) >= 3:
        group["lr"] = group["base_lr"] / step


def assign_same_rate(group):
    group["previous_lr"] = group["lr"]
    group["lr"] *= 1.0


def log_rate(group):
    STATISTICS["lr"] = group["lr"]


def log_to_local(group):
    first, statistics = group, dict()  # noqa: C408
    statistics["lr"] = first["lr"]
    decay_weights(group)


def log_to_literal_later(group):
    if count_step(group) == 3:
        statistics = {"step": 3, "name": "first"}
        statistics["lr"] = round(group["lr"], 6)
    decay_weights(group)


def log_to_global(group):
    STATISTICS.update(lr=group["lr"])
    decay_weights(group)


def log_to_argument(group, statistics=STATISTICS):
    statistics["lr"] = group["lr"]
    decay_weights(group)


def log_rounded_rate(group, statistics=STATISTICS):
    statistics["lr"] = round(group["lr"], 6)
    decay_weights(group)


def log_rounded_rate_to_alias(group):
    statistics = STATISTICS
    statistics["lr"] = round(group["lr"], 6)
    decay_weights(group)


def log_rounded_rate_to_item(group):
    history = [{}]
    history[-1]["lr"] = round(group["lr"], 6)
    decay_weights(group)


def decay_multiple_of_base_rate(group):
    group.setdefault("peak_lr", 2 * group["lr"])
    if (step := count_step(group)) >= 3:
        group["lr"] = group["peak_lr"] / step


def log_to_item(group):
    history = [{}]
    history[-1]["lr"] = float(group["lr"])
    decay_weights(group)


def copy_rate_from_table(group):
    phases = {3: {"lr": 0.004}, 7: {"lr": 0.002}}
    if (step := count_step(group)) in phases:
        group["lr"] = phases[step]["lr"]


def halve_rate_in_expression(group):
    group["lr"] = float(group["lr"]) / 2 if count_step(group) == 3 else group["lr"]


class RateController:
    def __call__(self, group):
        self.update_rate(group)

    def update_rate(self, group):
        group.update(lr=float(group["lr"]) / 2)


def reduce_entries(group):
    for key in ("lr", "weight_decay"):
        group[key] /= 2


def reduce_converted_rate(convert, group):
    group["lr"] = float(convert(group["lr"]) / 2)


def reduce_converted_entries(group):
    for key in ("lr", "weight_decay"):
        group[key] = float(group[key]) / 2


def clamp_and_reduce_rate(group, change_rate):
    weight = group["params"][0].data
    if (step := count_step(group)) == 4:
        change_rate(group)
    elif step:
        weight.mul_(1 - 3 * group["lr"]).add_(weight.sign(), alpha=-group["lr"]).clamp_(max=0.3)


def change_rate_once(group, compute_rate):
    group["previous_lr"] = group["lr"]
    group["lr"] = compute_rate(group["lr"]) if count_step(group) == 2 else group["lr"]


def count_in_step_key(group):
    group["step"] = group.get("step", 0) + 1
    group["lr"] = LEARNING_RATE / group["step"]


def halve_tensor_rate(group):
    group["lr"].mul_(0.5)


# These functions return a hook.
def create_lazy_hook(optimizer, rate, step_count):
    step, is_initialized, base_rates = 0, False, []

    def set_rate(*_):
        nonlocal step, is_initialized
        if not is_initialized:
            base_rates.extend((group, rate) for group in optimizer.param_groups)
        step, is_initialized = step + 1, True
        group, base_rate = base_rates[0]
        group["lr"] = base_rate / step

    return set_rate


def create_milestone_hook(optimizer, rate, step_count):
    counts = defaultdict(int)

    def set_rate(*_):
        counts["step"] += 1
        if counts["step"] in (1, 6):
            optimizer.param_groups[0]["lr"] *= 0.1

    return set_rate


def create_countdown_hook(optimizer, rate, step_count):
    remaining = step_count

    def set_rate(*_):
        nonlocal remaining
        optimizer.param_groups[0]["lr"] = rate * remaining / 100
        remaining -= 1

    return set_rate


def create_hook_with_shared_counter(optimizer, rate, step_count):
    step = 0

    def count_step(*_):
        nonlocal step
        step += 1

    def set_rate(*_):
        if step in (0, 5):
            optimizer.param_groups[0]["lr"] *= 0.1

    optimizer.register_step_post_hook(count_step)
    optimizer.register_step_post_hook(lambda *_: optimizer.param_groups[0]["params"][0].data.clamp_(-9, 9))
    return set_rate


def create_hook_with_open_file(optimizer, rate, step_count):
    state = SimpleNamespace(step=0)

    def set_rate(*_):
        if not state.step:
            state.file = io.StringIO()
        state.step += 1
        optimizer.param_groups[0]["lr"] = rate * (1 - state.step / step_count)
        print(state.step, file=state.file)

    return set_rate


class Schedule:
    def __init__(self, rate):
        self.step, self.recent_rates = torch.tensor(0), deque([rate], 2)

    def compute_rate(self):
        self.step += 1
        self.recent_rates.append(sum(self.recent_rates) / (2 + 1 / int(self.step)))
        return self.recent_rates[-1]


def create_hook_with_schedule(optimizer, rate, step_count):
    schedule = Schedule(rate)
    return lambda *_: optimizer.param_groups[0].update(lr=schedule.compute_rate())


def create_hook_with_attribute(optimizer, rate, step_count):
    history = []

    def set_rate(*_):
        optimizer.call_count = getattr(optimizer, "call_count", 0) + 1
        history.append(rate / optimizer.call_count)
        optimizer.param_groups[0]["lr"] = history[-1]

    return set_rate


def create_clamping_hook(optimizer, rate, step_count):
    state = {}

    def set_rate(*_):
        (group,) = optimizer.param_groups
        state["step"] = state.get("step", 0) + 1
        group["lr"] = rate / state["step"]
        if state["step"] > 2:
            group["params"][0].data.clamp_(-9, 9)

    return set_rate


def create_hook_with_iterator(optimizer, rate, step_count, convert=list):
    rates = iter(convert(rate / step for step in range(1, 100)))
    return lambda *_: optimizer.param_groups[0].update(lr=next(rates))


def create_hook_with_tensor_chain(optimizer, rate, step_count):
    rates = itertools.chain(torch.linspace(rate / 2, rate, 2), torch.linspace(rate, 0, step_count))
    return lambda *_: optimizer.param_groups[0].update(lr=float(next(rates)))


def create_hook_with_tensor_generator(optimizer, rate, step_count):
    def generate_rates():
        yield from torch.linspace(optimizer.defaults["lr"], 0, step_count).tolist()

    rates = generate_rates()
    return lambda *_: optimizer.param_groups[0].update(lr=next(rates))


def create_hook_with_clamping_generator(optimizer, rate, step_count, convert=iter):
    def generate_rates():
        for step in itertools.count(1):
            optimizer.param_groups[0]["params"][0].data.clamp_(-9, 9)
            yield rate / step

    rates = convert(generate_rates())
    return lambda *_: optimizer.param_groups[0].update(lr=next(rates))


def create_hook_with_initial_id_keys(optimizer, rate, step_count):
    (group,) = optimizer.param_groups
    counts = {id(parameter): torch.zeros_like(parameter) for parameter in group["params"]}

    def set_rate(*_):
        parameter = group["params"][0]
        group["lr"] = rate / counts[id(parameter)].add_(torch.ones_like(parameter)).mean().item()

    return set_rate


def create_hook_with_parameter_keys(optimizer, rate, step_count, get_key=lambda parameter: parameter):
    state, counts = SimpleNamespace(is_initialized=False), {}

    def set_rate(optimizer, *_):
        (group,) = optimizer.param_groups
        if not state.is_initialized:
            counts.update(dict.fromkeys(map(get_key, group["params"]), 0))
        state.is_initialized = True
        counts[get_key(group["params"][0])] += 1
        group["lr"] = rate / counts[get_key(group["params"][0])]

    return set_rate


def create_hook_with_cached_groups(optimizer, rate, step_count):
    state = SimpleNamespace(step=0, groups=None)

    def set_rate(optimizer, *_):
        state.step, state.groups = state.step + 1, state.groups or list(optimizer.param_groups)
        state.groups[0]["lr"] = rate / state.step

    return set_rate


def create_hook_with_cached_state(optimizer, rate, get_object):
    cache = []

    def set_rate(optimizer, *_):
        (group,) = optimizer.param_groups
        if not cache and (state := optimizer.state.get(group["params"][0])):
            cache.append(get_object(state))
        group["lr"] = rate / (1 + sum(int(state["step"]) for state in cache))

    return set_rate


def create_hook_with_pending_milestones(optimizer, rate, step_count, convert=int):
    steps, pending = itertools.count(1), dict.fromkeys(map(convert, (2, 10)), 0.1)

    def set_rate(*_):
        if next(steps) >= min(pending, default=math.inf):
            optimizer.param_groups[0]["lr"] *= pending.pop(min(pending))

    return set_rate


def create_hook_with_enum(optimizer, rate, step_count):
    first_phase, second_phase = enum.IntEnum("Phase", "FIRST SECOND")
    state = SimpleNamespace(step=0, phase=first_phase)

    def set_rate(*_):
        state.step, state.phase = state.step + 1, second_phase
        optimizer.param_groups[0]["lr"] = rate / state.step

    return set_rate


def create_clamping_hook_with_timer(optimizer, rate, step_count):
    state = SimpleNamespace(step=0, start_time=time.perf_counter())

    def set_rate(*_):
        state.step, state.seconds = state.step + 1, time.perf_counter() - state.start_time
        optimizer.param_groups[0]["lr"] = rate / state.step
        optimizer.param_groups[0]["params"][0].data.clamp_(-9, 9)

    return set_rate


class CountingOptimizer(torch.optim.Optimizer):
    def __init__(self, parameters, learning_rate):
        super().__init__(parameters, {"lr": learning_rate})
        self.update_count = 0

    def step(self):
        (group,) = self.param_groups
        self.update_count += 1
        group["step"], group["sample_count"] = group.get("step", 0) + 1, 3 * self.update_count
        group["params"][0].data -= group["lr"] * group["params"][0].grad


class StateCountingOptimizer(CountingOptimizer):
    def step(self):
        (group,) = self.param_groups
        self.state[group["params"][0]]["step"] = 0
        group["params"][0].data -= group["lr"] * group["params"][0].grad


def create_group_hook(function, **options):
    return lambda optimizer, *_: lambda *_: function(optimizer.param_groups[0], **options)


def create_closure_logger(optimizer, *_):
    statistics = {}

    def log_rate(*_):
        statistics["lr"] = float(optimizer.param_groups[0]["lr"])
        decay_weights(optimizer.param_groups[0])

    return log_rate


class RateLogger:
    def __init__(self, optimizer, *_):
        self.optimizer, self.statistics = optimizer, {}

    def __call__(self, *_):
        self.statistics["lr"] = self.optimizer.param_groups[0]["lr"]
        decay_weights(self.optimizer.param_groups[0])


def create_step_logger(*_):
    steps, state = itertools.count(1), SimpleNamespace(file=None)

    def write_log(*_):
        state.file = state.file or io.StringIO()
        print(next(steps), file=state.file)

    return write_log


def create_divisor_hook(optimizer, rate, step_count, read_divisor=None):
    read_divisor = read_divisor or partial(next, itertools.count(1))
    return lambda *_: optimizer.param_groups[0].update(lr=rate / read_divisor())


class CountingHook:
    def __init__(self, optimizer, *_, milestones=(2, 8)):
        self.optimizer, self.counts, self.milestones = optimizer, {"step": 0}, milestones

    def __call__(self, *_):
        self.counts["step"] += 1
        self.optimizer.param_groups[0]["lr"] *= 0.5 if self.counts["step"] in self.milestones else 1


def create_late_decay_hook(optimizer, *_):
    steps = itertools.count(1)
    return lambda *_: decay_weights(optimizer.param_groups[0]) if next(steps) > 5 else None


def create_periodic_decay_hook(optimizer, *_):
    counts = defaultdict(int)

    def decay_periodically(*_):
        counts["step"] += 1
        if counts["step"] % 97 == 0:
            decay_weights(optimizer.param_groups[0])

    return decay_periodically


def create_generator_decay_hook(optimizer, *_):
    is_late = (step > 5 for step in itertools.count(1))
    return lambda *_: decay_weights(optimizer.param_groups[0]) if next(is_late) else None


def create_hypergradient_hook(optimizer, *_):
    state = {}

    def set_rate(*_):
        gradient = optimizer.param_groups[0]["params"][0].grad.clone()
        optimizer.param_groups[0]["lr"] += 0.001 * (gradient * state.get("gradient", 0)).sum().item()
        state["gradient"] = gradient

    return set_rate


def create_scheduler_hook(optimizer, *_, create_scheduler, interval=1):
    scheduler = create_scheduler(optimizer)
    return lambda *_: None if count_step(optimizer.param_groups[0]) % interval else scheduler.step()


def create_state_step_hook(optimizer, *_, compute_rate):
    def set_rate(*_):
        (group,) = optimizer.param_groups
        group["lr"] = compute_rate(group["lr"], int(optimizer.state[group["params"][0]]["step"]))

    return set_rate


def create_view_hook(optimizer, rate, step_count, create_view):
    state = {}

    def set_rate(*_):
        (group,) = optimizer.param_groups
        view = state.setdefault("view", create_view(group["params"][0]))
        group["lr"] = rate * view.equal(create_view(group["params"][0]))

    return set_rate


def create_shrinking_hook(optimizer, rate, step_count):
    view, rates = optimizer.param_groups[0]["params"][0].detach()[1:], itertools.repeat(rate)

    def set_rate(*_):
        view.mul_(0.9)
        optimizer.param_groups[0]["lr"] = next(rates)

    return set_rate


def create_halving_hook(optimizer, rate, step_count):
    def set_rate(*_):
        nonlocal rate
        optimizer.param_groups[0]["lr"] = rate = rate / 2

    return set_rate


def create_counter_reader(optimizer, rate, step_count, key):
    def set_rate(*_):
        (group,) = optimizer.param_groups
        step = group.get(key, vars(optimizer).get(key, 0))
        group["lr"] = rate * (step + 1) / 4 if step < 4 else group["lr"] * (1 - 1 / step)

    return set_rate


def create_accumulating_hook(optimizer, rate, step_count, get_increment):
    state = SimpleNamespace(divisor=1)

    def set_rate(*_):
        state.divisor += get_increment(optimizer.update_count)
        optimizer.param_groups[0]["lr"] = rate / state.divisor

    return set_rate


GLOBAL_COUNTS, GLOBAL_HISTORY, GLOBAL_TENSOR = defaultdict(int), [], torch.zeros(10_001)
GLOBAL_PENDING = dict.fromkeys(range(1, 1000), 0)
GLOBAL_DIVISORS = {
    "item": lambda: GLOBAL_COUNTS.update(step=GLOBAL_COUNTS["step"] + 1) or GLOBAL_COUNTS["step"],
    "list": lambda: GLOBAL_HISTORY.append(0.5) or len(GLOBAL_HISTORY),
    "tensor": lambda: GLOBAL_TENSOR.add_(1)[0].item(),
    "removal": lambda: min(GLOBAL_PENDING) + GLOBAL_PENDING.pop(min(GLOBAL_PENDING)),
    "iterator": partial(next, itertools.count(1)),
    "generator": partial(next, (step for step in itertools.count(1))),
}
RATE_FUNCTIONS = {
    "half": lambda rate: rate / 2,
    "constant": lambda _: 0.005,
    "float": lambda rate: float(rate) / 2,
    "max": lambda rate: max(0.5 * rate, 0.001),
    "min": lambda rate: min(2 * rate, 0.005),
    "numpy": lambda rate: np.clip(rate / 2, 0.001, 1),
    "tensor": lambda rate: (torch.tensor(rate) / 2).item(),
}
RATE_CHANGES = {
    "comparison": reduce_rate,
    "object": RateController(),
    "variable_key": reduce_entries,
    "converted_entries": reduce_converted_entries,
    **{item.__name__: partial(reduce_converted_rate, item) for item in (float, np.float64, torch.tensor)},
}
SCHEDULERS = {
    "LambdaLR": partial(lr_scheduler.LambdaLR, lr_lambda=lambda step: 0.7**step),
    "StepLR": partial(lr_scheduler.StepLR, step_size=4),
    "MultiStepLR": partial(lr_scheduler.MultiStepLR, milestones=[7, 9]),
}


def define_programs(expected, expected_with_flag, hooks, kinds=("pre",), optimizer_type=torch.optim.AdamW):
    """`hooks` are hook factories. A `kind` of "step" calls the hook in a replacement of `optimizer.step`."""
    named_hooks = hooks if isinstance(hooks, dict) else {item.__name__: item for item in hooks}
    return [
        pytest.param(
            partial(create_hooked_optimizer, optimizer_type, create_hook, kind),
            (expected, expected_with_flag),
            id=f"{name}-{kind}",
        )
        for name, create_hook in named_hooks.items()
        for kind in kinds
    ]


def bind_groups(*functions):
    return {function.__name__: create_group_hook(function) for function in functions}


def bind_options(name, create_hook, **options):
    """Return a hook factory for each value of the one option."""
    ((key, values),) = options.items()
    return {f"{name}-{value_name}": create_hook(**{key: value}) for value_name, value in values.items()}


def bind_hook(create_hook, **options):
    return bind_options(create_hook.__name__, partial(partial, create_hook), **options)


def create_hooked_optimizer(optimizer_type, create_hook, kind, parameters, learning_rate):
    optimizer = optimizer_type(parameters.values(), learning_rate)
    hook, step = create_hook(optimizer, learning_rate, STEP_COUNT), optimizer.step
    if kind == "step":
        optimizer.step = lambda: (hook(optimizer), step())
    else:
        getattr(optimizer, f"register_step_{kind}_hook")(hook)
    return optimizer


ALL_KINDS = ("pre", "post", "step")
PROGRAMS = [
    # They only read the rate.
    *define_programs(EXACT, EXACT, [create_closure_logger, RateLogger, create_step_logger], ALL_KINDS),
    *define_programs(
        *(EXACT, EXACT),
        bind_groups(log_rate, log_to_local, log_to_literal_later, log_to_global, log_to_argument, log_to_item)
        | bind_groups(log_rounded_rate, log_rounded_rate_to_alias, log_rounded_rate_to_item),
        ALL_KINDS,
    ),
    *define_programs(EXACT, EXACT, bind_groups(log_rate), ["step"], VelocitySgd),
    # They assign it, and their state is in the optimizer or is a cache.
    *define_programs(
        *(NEEDS_FLAG, EXACT),
        bind_groups(multiply_rate, halve_rate_once, halve_and_log_rate, halve_rate_in_expression, copy_rate_from_table)
        | bind_groups(decay_base_rate, decay_base_rate_in_intervals, decay_base_rate_later, decay_multiple_of_base_rate)
        | bind_options("clamp", partial(create_group_hook, clamp_and_reduce_rate), change_rate=RATE_CHANGES),
        ALL_KINDS,
    ),
    *define_programs(
        *(NEEDS_FLAG, EXACT),
        bind_options("once", partial(create_group_hook, change_rate_once), compute_rate=RATE_FUNCTIONS)
        | bind_hook(create_scheduler_hook, create_scheduler=SCHEDULERS),
        ["pre", "post"],
    ),
    *define_programs(
        *(NEEDS_FLAG, EXACT),
        bind_hook(
            create_state_step_hook,
            compute_rate={"linear": lambda _, step: 0.002 * step, "stairs": lambda _, step: 0.01 * 0.1 ** (step // 4)},
        )
        | {"sparse_scheduler": partial(create_scheduler_hook, create_scheduler=SCHEDULERS["LambdaLR"], interval=3)},
        ["post"],
    ),
    *define_programs(
        *(NEEDS_FLAG, EXACT),
        bind_hook(
            create_view_hook, create_view={"data": lambda item: item.data, "rows": lambda item: item.data.t()[1:]}
        )
        | {"attribute": create_hook_with_attribute, "shrinking": create_shrinking_hook}
        | {
            f"cached_state-{name}": lambda optimizer, rate, _, get=get: create_hook_with_cached_state(
                optimizer, rate, get
            )
            for name, get in {"reference": lambda state: state, "copy": dict}.items()
        },
    ),
    *define_programs(NEEDS_FLAG, EXACT, bind_groups(assign_same_rate, reduce_rate), ["step"], VelocitySgd),
    *define_programs(NEEDS_FLAG, EXACT, bind_groups(count_in_step_key), ["post"], StateCountingOptimizer),
    *define_programs(
        *(NEEDS_FLAG, EXACT, bind_groups(halve_tensor_rate), ["post"]),
        lambda parameters, rate: torch.optim.SGD(parameters, torch.tensor(rate)),
    ),
    *define_programs(
        *(NEEDS_FLAG, EXACT),
        bind_hook(create_counter_reader, key={key: key for key in ("step", "update_count", "sample_count")}),
        optimizer_type=CountingOptimizer,
    ),
    # They have other variables, whose loss changes one of the first steps.
    *define_programs(
        NEEDS_FLAG, NEEDS_STATEFUL, [create_divisor_hook, CountingHook, create_hook_with_iterator], ["pre", "step"]
    ),
    *define_programs(
        *(NEEDS_FLAG, NEEDS_STATEFUL),
        [
            create_lazy_hook,
            create_milestone_hook,
            create_countdown_hook,
            create_halving_hook,
            create_hypergradient_hook,
            create_clamping_hook,
            create_clamping_hook_with_timer,
            create_hook_with_shared_counter,
            create_hook_with_open_file,
            create_hook_with_schedule,
            create_hook_with_pending_milestones,
            create_hook_with_tensor_chain,
            create_hook_with_tensor_generator,
            create_hook_with_clamping_generator,
            create_hook_with_parameter_keys,
            create_hook_with_initial_id_keys,
            create_hook_with_cached_groups,
            create_hook_with_enum,
        ],
    ),
    *define_programs(
        *(NEEDS_FLAG, NEEDS_STATEFUL),
        bind_hook(create_divisor_hook, read_divisor=GLOBAL_DIVISORS)
        | bind_hook(create_hook_with_iterator, convert={"generator": iter})
        | bind_hook(create_hook_with_parameter_keys, get_key={"id": id})
        | bind_hook(create_hook_with_pending_milestones, convert={"float": float})
        | bind_hook(create_hook_with_clamping_generator, convert={"chain": itertools.chain}),
    ),
    *define_programs(
        *(NEEDS_FLAG, NEEDS_STATEFUL, bind_hook(create_accumulating_hook, get_increment={"count": int}), ["post"]),
        CountingOptimizer,
    ),
    # Their variables take effect only after the trial steps at start.
    *define_programs(NEEDS_FLAG, NEEDS_STATEFUL, bind_hook(CountingHook, milestones={"late": [7]})),
    *define_programs(NEEDS_STATEFUL, NEEDS_STATEFUL, [create_late_decay_hook, create_periodic_decay_hook], ALL_KINDS),
    *define_programs(RESTARTS, RESTARTS, [create_generator_decay_hook]),
    *define_programs(
        *(NEEDS_FLAG, RESTARTS, bind_hook(create_accumulating_hook, get_increment={"late": lambda count: count == 6})),
        optimizer_type=CountingOptimizer,
    ),
]


def create_chain(states=None, *, settings=None, **options):
    settings = {"rule": "backprop", "clip_ratio": 1e6, "warmup_steps": WARMUP_STEPS} | (settings or {})
    return Chain(lambda: Pipeline([SometimesUnused()], **options), states=states, step_count=10_000, **settings)


def train_reference(chain, initial, create_optimizer, *, has_warmup, is_resumed):
    model, optimizer = nn.Sequential(SometimesUnused()), None
    model.load_state_dict(convert_to_tensors(initial))
    for steps in TERMS if is_resumed else [range(TERMS[-1].stop)]:
        previous, optimizer = optimizer, create_optimizer(dict(model.named_parameters()), LEARNING_RATE)
        if previous:
            optimizer.load_state_dict(copy.deepcopy(previous.state_dict()))
            vars(optimizer).update({key: item for key, item in vars(previous).items() if key == "update_count"})
        for step in steps:
            if has_warmup:
                optimizer.param_groups[0]["lr"] = LEARNING_RATE * (step + 1) / WARMUP_STEPS
            batch = chain.dataset.read_microbatches(range(step, step + 1))
            model.zero_grad()
            nn.functional.cross_entropy(
                model(torch.tensor(batch.features)), torch.tensor(batch.labels).long()
            ).backward()
            optimizer.step()
    return {name: tensor.numpy() for name, tensor in model.state_dict().items()}


def run_program(create_optimizer, **options):
    """Return `EXACT`, `RESTARTS`, or the text of the refusal."""
    try:
        chain = create_chain(create_optimizer=create_optimizer, **options)
        initial = chain.get_parameters()
        for steps in TERMS:
            states = chain.train_steps(steps).dump_states()
            chain.leaders = [chain.model.create_optimizer(0, states[0])]
    except ConfigError as error:
        return str(error)
    actual, has_warmup = chain.get_parameters(), not options.get("owns_learning_rate")
    for result in (EXACT, RESTARTS):
        expected = train_reference(
            chain, initial, create_optimizer, has_warmup=has_warmup, is_resumed=result == RESTARTS
        )
        if all(np.allclose(actual[name], expected[name], rtol=0, atol=2e-6) for name in expected):
            return result
    return "other weights than either PyTorch loop"


@pytest.mark.parametrize(("create_optimizer", "expected"), PROGRAMS)
def test_a_program_matches_pytorch_or_is_refused_with_the_remedy(create_optimizer, expected):
    result = run_program(create_optimizer)
    assert expected[0] in result and (expected[0] != NEEDS_FLAG or "create_scheduler" in result)
    assert expected[1] in run_program(create_optimizer, owns_learning_rate=True)


class NoamSchedule:
    def __init__(self):
        self.step = 0

    def set_rate(self, optimizer, *_):
        self.step += 1
        optimizer.param_groups[0]["lr"] = LEARNING_RATE * min(self.step / 4, (self.step / 4) ** -0.5)

    def state_dict(self):
        return {"step": self.step}

    def load_state_dict(self, state):
        self.step = state["step"]


def create_noam_optimizer(parameters, learning_rate, stateful=None, schedule=None):
    optimizer, schedule = torch.optim.AdamW(parameters.values(), learning_rate), schedule or NoamSchedule()
    optimizer.register_step_pre_hook(schedule.set_rate)
    if stateful is not None:
        stateful["noam"] = schedule
    return optimizer


def create_lookahead_optimizer(parameters, learning_rate, stateful=None):
    optimizer = torch.optim.AdamW(parameters.values(), learning_rate)
    state = {"step": 0, "slow": {item: item.detach().clone() for item in parameters.values()}}
    (stateful if stateful is not None else {})["lookahead"] = state

    def average_weights(*_):
        state["step"] += 1
        for parameter, slow in state["slow"].items() if state["step"] % 3 == 0 else ():
            parameter.data.copy_(slow.lerp_(parameter.data, 0.5))

    optimizer.register_step_post_hook(average_weights)
    return optimizer


def test_the_objects_that_a_factory_registers_continue_at_a_new_leader():
    assert run_program(create_noam_optimizer, owns_learning_rate=True) == EXACT
    assert run_program(create_lookahead_optimizer) == EXACT


def test_each_stage_and_term_has_its_own_state_of_an_object_of_the_pipeline():
    schedule = NoamSchedule()

    def create_two_stages(create_optimizer, **options):
        def build_pipeline():
            stages = [SometimesUnused(), nn.Linear(4, 4)]
            return Pipeline(stages, create_optimizer=create_optimizer, owns_learning_rate=True, **options)

        return Chain(build_pipeline, rule="backprop")

    expected = create_two_stages(create_noam_optimizer).train_steps(range(9)).get_parameters()
    for _ in range(2):  # The second job starts with an object that the first has advanced.
        chain = create_two_stages(
            lambda *arguments: create_noam_optimizer(*arguments, schedule=schedule), stateful={"noam": schedule}
        )
        states = chain.train_steps(range(3)).dump_states()
        chain.train_steps(range(3, 6))  # These steps are lost, and the same process leads again.
        chain.leaders = [chain.model.create_optimizer(stage, state) for stage, state in enumerate(states)]
        chain.publish_weights()
        np.testing.assert_equal(chain.train_steps(range(3, 9)).get_parameters(), expected)


def test_a_registered_counter_with_a_late_milestone_is_accepted_beside_a_counter_for_a_log():
    def create_optimizer(parameters, learning_rate, stateful=None):
        optimizer, counts = torch.optim.AdamW(parameters.values(), learning_rate), {"step": 0}
        (stateful if stateful is not None else {})["counts"] = counts
        log = SimpleNamespace(call_count=0)

        def decay_later(*_):
            counts["step"], log.call_count = counts["step"] + 1, log.call_count + 1
            STATISTICS["is_logged"] = log.call_count % 100 == 0
            if counts["step"] == 9:
                decay_weights(optimizer.param_groups[0])

        optimizer.register_step_pre_hook(decay_later)
        return optimizer

    assert run_program(create_optimizer) == EXACT


def test_a_registered_scheduler_is_replayed_and_not_loaded_as_well():
    def create_optimizer(parameters, learning_rate, stateful):
        optimizer = torch.optim.AdamW(parameters.values(), learning_rate)
        stateful.update(optimizer=optimizer, scheduler=SCHEDULERS["LambdaLR"](optimizer))
        return optimizer

    chain = create_plain_chain(create_optimizer=create_optimizer).train_steps(range(3))
    resumed = create_plain_chain(chain.dump_states(), create_optimizer=create_optimizer)
    np.testing.assert_equal(*(item.train_steps([3, 4]).get_parameters() for item in (resumed, chain)))


def test_a_hook_may_draw_from_its_own_generator():
    def create_optimizer(parameters, learning_rate):
        optimizer, generator = torch.optim.SGD(parameters.values(), learning_rate), np.random.default_rng()
        optimizer.register_step_post_hook(lambda *_: parameters["0.unused.bias"].data.add_(generator.normal()))
        return optimizer

    chain = create_chain(create_optimizer=create_optimizer)
    assert (chain.get_parameters()["0.unused.bias"] != chain.train_steps([0]).get_parameters()["0.unused.bias"]).all()


def test_a_subclass_with_a_scheduler_makes_no_trial_step():
    class FailingSgd(torch.optim.SGD):
        def step(self):
            raise NotImplementedError

    chain = create_chain(
        create_optimizer=lambda parameters, rate: FailingSgd(parameters.values(), rate),
        create_scheduler=lr_scheduler.StepLR,
    )
    with pytest.raises(NotImplementedError):
        chain.train_steps([0])


def create_registering_factory(item):
    return lambda parameters, rate, stateful: stateful.update(item=item) or create_adamw(parameters, rate)


def create_returned_scheduler(parameters, learning_rate):
    return [optimizer := create_adamw(parameters, learning_rate), SCHEDULERS["StepLR"](optimizer)]


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"owns_learning_rate": True, "create_optimizer": None}, "need Pipeline.create_optimizer"),
        ({"stateful": {"counts": {}}, "create_optimizer": None}, "state of a forward pass or a loss in a buffer"),
        ({"owns_learning_rate": True, "create_scheduler": lr_scheduler.StepLR}, "Kinetic advances no scheduler"),
        ({"owns_learning_rate": True, "create_optimizer": create_returned_scheduler}, "returns a scheduler"),
        ({"stateful": [NoamSchedule()]}, "must map names to objects, got list"),
        ({"stateful": {"step": 0}}, r"stateful\['step'\] has type int; expected a dict"),
        ({"create_optimizer": create_registering_factory([0])}, r"stateful\['item'\] has type list"),
        ({"create_optimizer": create_registering_factory({"steps": iter(())})}, r"'item'\]: cannot save .*iterator"),
    ],
)
def test_invalid_options_are_refused_at_start(options, message):
    with pytest.raises(ConfigError, match=message):
        create_chain(**{"create_optimizer": create_adamw} | options)


@pytest.mark.parametrize("has_hooks", [True, False])
def test_the_rules_factor_scales_the_weight_change_before_the_post_hooks_of_an_optimizer_that_owns_its_rate(has_hooks):
    weight = nn.Parameter(torch.tensor([1.0, 0.0]))
    optimizer, weight.grad = torch.optim.SGD([weight], 1.0), torch.tensor([0.0, -3.0])
    if has_hooks:
        optimizer.register_step_post_hook(lambda *_: weight.data.div_(weight.data.norm()))
    else:
        optimizer.step = lambda: weight.data.sub_(weight.grad)
    RateOwningOptimizer(optimizer).step_optimizer(StepRate(0, schedule_factor=0.1, rule_factor=0.25))
    assert weight.tolist() == pytest.approx([0.8, 0.6] if has_hooks else [1.0, 0.75])
    assert optimizer.param_groups[0]["lr"] == 1.0 and len(list_step_hooks(optimizer)) == has_hooks


def get_rate(chain):
    return chain.leaders[0]._updater.optimizers[0].param_groups[0]["lr"]


@pytest.mark.parametrize(("owns_learning_rate", "expected_rate"), [(True, 0.7**2 * LEARNING_RATE), (False, 0.5)])
def test_a_saved_rate_replaces_the_jobs_only_while_the_optimizer_owns_it(owns_learning_rate, expected_rate):
    create_optimizer = partial(create_hooked_optimizer, torch.optim.AdamW, create_group_hook(multiply_rate), "pre")
    states = create_chain(create_optimizer=create_optimizer, owns_learning_rate=True).train_steps([0, 1]).dump_states()
    options = {"create_optimizer": create_adamw, "owns_learning_rate": owns_learning_rate}
    assert get_rate(create_chain(states, settings={"learning_rate": 0.5}, **options)) == pytest.approx(expected_rate)


def test_an_edited_rate_of_an_optimizer_that_owns_it_has_the_effect_that_it_has_in_pytorch():
    create_optimizer = partial(create_hooked_optimizer, torch.optim.AdamW, create_group_hook(multiply_rate), "pre")
    options, parameters = {"create_optimizer": create_optimizer, "owns_learning_rate": True}, {"": torch.zeros(1)}
    states = create_chain(**options).train_steps([0]).dump_states()
    saved, resumed = (create_optimizer(parameters, rate) for rate in (LEARNING_RATE, 0.5))
    saved.step()
    resumed.load_state_dict(saved.state_dict())
    chain = create_chain(states, settings={"learning_rate": 0.5}, **options)
    assert get_rate(chain) == pytest.approx(resumed.param_groups[0]["lr"])


def test_a_state_of_format_4_keeps_its_assigned_rate_and_omits_its_hook_variables(caplog):
    chain = create_chain(create_optimizer=create_adamw).train_steps(range(3))
    chain.leaders[0]._updater.optimizers[0].param_groups[0]["kinetic_own_lr"] = 0.003
    states = [chain.dump_states()[0] | {"optimizer/hooks/counts": np.array([24, 3])}]
    resumed = create_chain(states, create_optimizer=create_noam_optimizer, owns_learning_rate=True)
    assert get_rate(resumed) == 0.003 and "no entry for stateful['noam']" in caplog.text
    assert not any("hooks" in name for name in resumed.train_steps([3]).dump_states()[0])
    assert get_rate(create_chain(states, create_optimizer=create_returned_scheduler)) == LEARNING_RATE
    with pytest.raises(DataError, match=r"has the rate 0\.003.*create_scheduler.*owns_learning_rate=True"):
        create_chain(states, create_optimizer=create_adamw)
