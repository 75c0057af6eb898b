"""The rates of hooks with their own variables after a resume or a restore, against an uninterrupted PyTorch loop."""

import enum
import io
import itertools
import math
import os
import time
from collections import defaultdict, deque
from functools import partial
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np
import pytest
import torch

from kinetic.backends.pytorch import hook_variables
from kinetic.backends.pytorch.parameters import create_layout
from kinetic.backends.pytorch.updater import TorchUpdater
from kinetic.learning.settings import TrainingSettings
from kinetic.pytorch import Pipeline
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain
from tests.unit.test_pytorch_optimizers import SometimesUnused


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


def measure_rates(create_hook, changed_settings, optimizer_type=torch.optim.AdamW):
    """Return the rates of 3 steps that follow 8 with other settings, and those of a whole job in plain PyTorch."""
    rates, step_counts = [], []

    def create_optimizer(parameters, learning_rate, step_count):
        step_counts.append(step_count)
        optimizer = optimizer_type(parameters.values(), learning_rate)
        optimizer.register_step_pre_hook(create_hook(optimizer, learning_rate, step_count))
        optimizer.register_step_pre_hook(lambda item, *_: rates.append(float(item.param_groups[0]["lr"])))
        return optimizer

    def build_pipeline():
        return Pipeline([SometimesUnused()], create_optimizer=create_optimizer)

    settings = {"rule": "backprop", "microbatches_per_step": 1, "step_count": 20, "learning_rate": 0.01}
    states, actual = Chain(build_pipeline, **settings).train_steps(range(8)).dump_states(), []
    settings |= changed_settings
    first_step = 8 // settings["microbatches_per_step"]
    for step in range(first_step, first_step + 3):
        states = Chain(build_pipeline, states=states, **settings).train_steps([step]).dump_states()
        actual.append(rates[-1])
    rates.clear()
    reference = create_optimizer({"weight": torch.zeros(2)}, settings["learning_rate"], step_counts[-1])
    for _ in range(first_step + 3):
        reference.step()
    return actual, rates


@pytest.mark.parametrize(
    "settings", [{}, {"step_count": 40}, {"microbatches_per_step": 2}, {"learning_rate": 0.003}], ids=str
)
@pytest.mark.parametrize(
    "create_hook",
    [
        create_lazy_hook,
        create_milestone_hook,
        create_countdown_hook,
        create_hook_with_shared_counter,
        create_hook_with_open_file,
        create_hook_with_schedule,
        create_hook_with_attribute,
        create_hook_with_iterator,
        create_hook_with_pending_milestones,
        partial(create_hook_with_pending_milestones, convert=float),
        create_hook_with_tensor_chain,
        create_hook_with_tensor_generator,
    ],
)
def test_a_hooks_schedule_continues_at_the_trained_fraction(create_hook, settings):
    actual, expected = measure_rates(create_hook, settings)
    assert actual == pytest.approx(expected[-3:])


@pytest.mark.parametrize(
    "settings",
    [
        {},
        {"step_count": 40},
        pytest.param(
            {"microbatches_per_step": 2},
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 298: the hook cannot be replayed"),
        ),
    ],
    ids=str,
)
def test_the_schedule_of_a_hook_that_uses_weights_continues(settings):
    actual, expected = measure_rates(create_clamping_hook, settings)
    assert actual == pytest.approx(expected[-3:])


def test_a_failed_replay_leaves_the_initial_variables_and_logs_its_cause(caplog):
    actual, expected = measure_rates(create_clamping_hook, {"microbatches_per_step": 2})
    assert actual == pytest.approx(expected[:3])
    assert "it uses a tensor of shape" in caplog.text


@pytest.mark.parametrize(
    "create_hook",
    [
        create_hook_with_parameter_keys,
        partial(create_hook_with_parameter_keys, get_key=id),
        create_hook_with_initial_id_keys,
        create_hook_with_cached_groups,
        create_hook_with_enum,
        create_clamping_hook_with_timer,
    ],
)
def test_a_hook_that_cannot_be_replayed_continues_after_a_resume(create_hook):
    actual, expected = measure_rates(create_hook, {})
    assert actual == pytest.approx(expected[-3:])


@pytest.mark.parametrize("get_object", [lambda state: state, dict])
def test_a_hooks_reference_to_the_optimizers_state_follows_it_after_a_resume(get_object):
    rates = []

    def create_optimizer(parameters, learning_rate):
        optimizer = torch.optim.AdamW(parameters.values(), learning_rate)
        optimizer.register_step_pre_hook(create_hook_with_cached_state(optimizer, 0.01, get_object))
        optimizer.register_step_pre_hook(lambda item, *_: rates.append(float(item.param_groups[0]["lr"])))
        return optimizer

    def build_pipeline():
        return Pipeline([torch.nn.Linear(FEATURE_COUNT, CLASS_COUNT)], create_optimizer=create_optimizer)

    states = None
    for steps in (range(3), range(3, 6), range(6, 9)):
        states = Chain(build_pipeline, rule="backprop", states=states).train_steps(steps).dump_states()
        assert rates[-1] == pytest.approx(0.01 / steps.stop)


global_step = 0


def create_chain_with_global_step():
    def create_optimizer(parameters, learning_rate):
        optimizer, state = torch.optim.AdamW(parameters.values(), learning_rate), SimpleNamespace()

        def set_rate(*_):
            global global_step
            global_step, state.file = global_step + 1, io.StringIO()
            optimizer.param_groups[0]["lr"] = learning_rate / global_step

        optimizer.register_step_pre_hook(set_rate)
        return optimizer

    return Chain(lambda: Pipeline([SometimesUnused()], create_optimizer=create_optimizer), rule="backprop")


def test_a_replay_starts_from_the_first_value_of_a_global(monkeypatch):
    chain = create_chain_with_global_step()
    monkeypatch.setattr(hook_variables, "_first_values", {})  # A worker's process has made no dry run.
    chain.leaders = [chain.model.create_optimizer(0, None)]
    (state,), expected = chain.train_steps(range(8)).dump_states(), global_step
    for _ in range(2):  # The same process leads again.
        state = chain.model.create_optimizer(0, state).dump_state()
        assert global_step == expected


@pytest.mark.parametrize(
    "convert",
    [
        list,
        lambda steps: dict.fromkeys(steps, 0.1),
        lambda steps: dict.fromkeys(map(float, steps), 0.1),
        lambda steps: {step: {"factor": 0.1} for step in steps},
    ],
)
def test_a_hook_is_replayed_if_its_list_of_milestones_has_changed(convert):
    trained_steps = []

    def create_hook(optimizer, *_):
        state, milestones = SimpleNamespace(step=0), convert([1, 10 if 8 in trained_steps else 5])

        def set_rate(*_):
            state.step += 1
            if state.step in milestones:
                optimizer.param_groups[0]["lr"] *= 0.1

        steps = itertools.count(1)
        optimizer.register_step_post_hook(lambda *_: trained_steps.append(next(steps)))
        return set_rate

    assert measure_rates(create_hook, {})[0] == pytest.approx([1e-3, 1e-4, 1e-4])


def test_a_hook_is_replayed_if_an_earlier_milestone_was_added():
    def create_hook(optimizer, rate, step_count):
        steps, factors = itertools.count(1), dict.fromkeys([1, 5] if 8 in trained_steps else [1], 0.1)

        def set_rate(*_):
            optimizer.param_groups[0]["lr"] *= factors.get(next(steps), 1)

        counts = itertools.count(1)
        optimizer.register_step_post_hook(lambda *_: trained_steps.append(next(counts)))
        return set_rate

    trained_steps = []
    assert measure_rates(create_hook, {})[0] == pytest.approx([1e-4] * 3)


@pytest.mark.parametrize("create_view", [lambda weight: weight.data, lambda weight: weight.detach().t()[1:]])
def test_a_hooks_view_of_a_weight_follows_it_after_a_resume(create_view):
    def create_hook(optimizer, rate, _):
        state = SimpleNamespace(step=0)

        def set_rate(*_):
            (group,) = optimizer.param_groups
            if not state.step:
                state.view = create_view(group["params"][0])
            state.step += 1
            group["lr"] = rate / state.step * state.view.equal(create_view(group["params"][0]))

        return set_rate

    actual, _ = measure_rates(create_hook, {})
    assert actual == pytest.approx([0.01 / step for step in (9, 10, 11)])


def test_a_hooks_generator_continues_after_a_resume():
    actual, expected = measure_rates(partial(create_hook_with_iterator, convert=iter), {})
    assert actual == pytest.approx(expected[-3:])


@pytest.mark.parametrize("convert", [iter, itertools.chain])
def test_a_generator_that_a_replay_closes_starts_anew_with_a_warning(convert, caplog):
    actual, expected = measure_rates(partial(create_hook_with_clamping_generator, convert=convert), {})
    assert actual[0] == pytest.approx(expected[0])
    assert "it uses a tensor of shape" in caplog.text


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 298: the generator cannot be saved or replayed")
def test_a_generator_that_uses_weights_continues_after_a_resume():
    actual, expected = measure_rates(create_hook_with_clamping_generator, {})
    assert actual == pytest.approx(expected[-3:])


def test_a_replay_does_not_use_a_view_of_the_weights(caplog):
    def create_hook(optimizer, rate, _):
        view, rates = optimizer.param_groups[0]["params"][0].detach()[1:], itertools.repeat(rate)

        def set_rate(*_):
            view.mul_(0.9)
            optimizer.param_groups[0]["lr"] = next(rates)

        return set_rate

    measure_rates(create_hook, {})
    assert "it uses a tensor of shape" in caplog.text


@pytest.mark.parametrize(
    ("open_file", "uses_weights"),
    [
        (io.StringIO, False),
        (lambda: None, False),
        pytest.param(
            *(lambda: None, True),
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 298: the hook cannot be replayed"),
        ),
    ],
)
def test_a_replay_starts_from_an_edited_initial_value(open_file, uses_weights):
    rates = []

    def build_pipeline(initial_rate):
        def create_optimizer(parameters, learning_rate):
            optimizer, rate, file = torch.optim.AdamW(parameters.values(), learning_rate), initial_rate, None

            def set_rate(*_):
                nonlocal rate, file
                rate, file = rate / 2, open_file()
                if uses_weights:
                    optimizer.param_groups[0]["params"][0].data.clamp_(-9, 9)
                optimizer.param_groups[0]["lr"] = rate

            optimizer.register_step_pre_hook(set_rate)
            optimizer.register_step_pre_hook(lambda item, *_: rates.append(float(item.param_groups[0]["lr"])))
            return optimizer

        return Pipeline([SometimesUnused()], create_optimizer=create_optimizer)

    states = Chain(lambda: build_pipeline(0.8), rule="backprop").train_steps(range(2)).dump_states()
    Chain(lambda: build_pipeline(0.08), rule="backprop", states=states).train_steps([2])
    assert rates[-1] == pytest.approx(0.01)


@pytest.mark.parametrize("read_clock", [time.time, time.perf_counter, time.time_ns])
def test_a_changing_timestamp_causes_no_replay(read_clock, capsys):
    def create_hook(optimizer, rate, _):
        state = SimpleNamespace(step=0, logged_at=read_clock())

        def set_rate(*_):
            state.step, state.logged_at = state.step + 1, read_clock()
            optimizer.param_groups[0]["lr"] = rate / state.step
            print("replay" if optimizer.state is None else "step")

        return set_rate

    actual, expected = measure_rates(create_hook, {})
    assert actual == pytest.approx(expected[-3:]) and "replay" not in capsys.readouterr().out


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 298: the initial value may be a timestamp")
def test_a_replay_starts_from_an_edited_divisor():
    def create_hook(optimizer, rate, _):
        divisors, counts = itertools.count(1000 if 8 in trained_steps else 100), itertools.count(1)
        optimizer.register_step_post_hook(lambda *_: trained_steps.append(next(counts)))
        return lambda *_: optimizer.param_groups[0].update(lr=1 / next(divisors))

    trained_steps = []
    assert measure_rates(create_hook, {})[0][0] == pytest.approx(1 / 1008)


class CountingOptimizer(torch.optim.Optimizer):
    def __init__(self, parameters, learning_rate):
        super().__init__(parameters, {"lr": learning_rate})
        self.update_count = 0

    def step(self):
        (group,) = self.param_groups
        self.update_count += 1
        group["step"], group["sample_count"] = group.get("step", 0) + 1, 3 * self.update_count


@pytest.mark.parametrize(
    "read_step",
    [
        lambda optimizer: optimizer.param_groups[0].get("step", 0),
        lambda optimizer: optimizer.update_count,
        pytest.param(
            lambda optimizer: optimizer.param_groups[0].get("sample_count", 0),
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 432: a replay makes no steps"),
        ),
    ],
)
def test_a_replay_advances_the_step_counters_of_the_optimizer(read_step):
    def create_hook(optimizer, rate, _):
        calls = itertools.count()

        def set_rate(*_):
            (group,), step, _ = optimizer.param_groups, read_step(optimizer), next(calls)
            group["lr"] = rate * (step + 1) / 4 if step < 4 else group["lr"] * (1 - 1 / step)

        return set_rate

    actual, expected = measure_rates(create_hook, {"learning_rate": 0.003}, CountingOptimizer)
    assert actual == pytest.approx(expected[-3:])


def test_a_new_process_replays_from_the_edited_value_of_a_global(monkeypatch):
    chain = create_chain_with_global_step()
    (state,) = chain.train_steps(range(8)).dump_states()
    monkeypatch.setattr(hook_variables, "_first_values", {})
    monkeypatch.setitem(globals(), "global_step", 1000)
    chain.model.create_optimizer(0, state)
    assert global_step == 1008


MODULE_SOURCE = """
import enum
import io
import torch

Step = enum.IntEnum("Step", {{f"STEP_{{index}}": index for index in range(101)}})
phases = {{"step": Step(0)}}
count, history, state, last_optimizer = torch.zeros(2), [], {{}}, None
pending = dict.fromkeys(range(1, 101), 0)
large_count = torch.zeros(10_001)
steps, generator = iter(range(1, 200)), (step for step in range(1, 200))
weight_generator = (step for step in range(1, 200) if last_optimizer.param_groups[0]["params"][0].isfinite().all())


class Schedule:
    def __init__(self):
        self.step, self.file = 0, None

    def set_rate(self, optimizer, *_):
        self.step, self.file = self.step + 1, self.file or {file}
        optimizer.param_groups[0]["lr"] = 0.01 / ({step})


schedule = Schedule()
"""


def create_worker(step_source, file_source):
    """Return a function that leads for some steps, as a process that has imported `MODULE_SOURCE` once does."""
    namespace, first_values, rates = {"__name__": "recipe"}, {}, []
    exec(MODULE_SOURCE.format(step=step_source, file=file_source), namespace)

    def create_optimizer(parameters, learning_rate):
        optimizer = namespace["last_optimizer"] = torch.optim.AdamW(parameters.values(), learning_rate)
        optimizer.register_step_pre_hook(namespace["schedule"].set_rate)
        optimizer.register_step_pre_hook(lambda item, *_: rates.append(float(item.param_groups[0]["lr"])))
        return optimizer

    def lead_term(state, steps):
        with patch.object(hook_variables, "_first_values", first_values):
            updater = TorchUpdater(
                create_layout(parameters := {"weight": torch.nn.Parameter(torch.ones(2))}),
                *np.ones((2, 2), np.float32),
                create_optimizer=create_optimizer,
                create_scheduler=None,
                training=TrainingSettings(learning_rate=0.01),
                model_parameters=parameters,
                microbatch_count=1000,
            )
            updater.load_state(state)
        for step in steps:
            updater.apply_gradient(1.0, [True], SimpleNamespace(step=step, rule_factor=1.0, schedule_factor=1.0))
        return updater.dump_state(), rates[-1]

    return lead_term


def require_continuous_schedule(workers):
    state = {}
    for worker, steps in zip(workers, [range(70), range(70, 80), range(80, 90), range(90, 100)], strict=True):
        state, rate = worker(state, steps)
        assert rate == pytest.approx(0.01 / steps.stop)


@pytest.mark.parametrize("file_source", ["None", "io.StringIO()"])
@pytest.mark.parametrize("order", [(0, 1, 0, 1), (0, 1, 0, 2)], ids=str)
@pytest.mark.parametrize(
    "step_source",
    [
        "self.step",
        "state.__setitem__(0, state.get(0, 0) + 1) or state[0]",
        "phases.__setitem__('step', Step(phases['step'] + 1)) or phases['step']",
        "min(pending) + pending.pop(min(pending))",
        "count.add_(1)[0].item()",
        "history.append(0.5) or len(history)",
        "state.__setitem__('step', state.get('step', 0) + 1) or state['step']",
    ],
)
def test_module_level_state_continues_when_a_worker_leads_again(step_source, order, file_source):
    workers = [create_worker(step_source, file_source) for _ in range(3)]
    require_continuous_schedule([workers[index] for index in order])


NO_REPLAY = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 298: the iterator is not replayed")


@pytest.mark.parametrize("name", ["steps", "generator", pytest.param("weight_generator", marks=NO_REPLAY)])
def test_a_global_iterator_continues_in_a_new_process(name):
    require_continuous_schedule([create_worker(f"next({name})", "None") for _ in range(4)])


@NO_REPLAY
def test_a_global_iterator_continues_when_a_worker_leads_again():
    require_continuous_schedule([create_worker("next(steps)", "None") for _ in range(2)] * 2)


@pytest.mark.parametrize("file_source", ["None", "io.StringIO()"])
def test_a_second_term_keeps_the_position_of_a_global_iterator_and_warns(file_source, caplog):
    workers = [create_worker("next(steps)", file_source) for _ in range(2)]
    require_continuous_schedule([workers[index] for index in (0, 0, 0, 1)])
    assert "module-level iterator" in caplog.text


def test_a_replay_keeps_the_items_that_other_code_has_added_to_a_global():
    shared = {}

    def create_hook(optimizer, rate, _):
        shared[f"optimizer {len(names)}"], rates = 0, itertools.repeat(rate)
        names.extend(shared.keys() - names)
        return lambda *_: optimizer.param_groups[0].update(lr=next(rates) + sum(shared.values()))

    names = []
    measure_rates(create_hook, {})
    assert shared.keys() == set(names)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 298: a large global tensor is not rewound")
def test_a_large_global_tensor_is_rewound_before_a_replay():
    workers = [create_worker("large_count.add_(1)[0].item()", "io.StringIO()") for _ in range(2)]
    require_continuous_schedule(workers * 2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 298: a replacement of step cannot be replayed")
def test_the_iterator_of_a_step_wrapper_continues_after_a_resume():
    def replace_step(optimizer, *arguments):
        set_rate, step = create_hook_with_iterator(optimizer, *arguments), optimizer.step
        optimizer.step = lambda: set_rate() or step()
        return lambda *_: None

    actual, expected = measure_rates(replace_step, {})
    assert actual == pytest.approx(expected[-3:])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 298: only a rate hook's variables are saved")
def test_the_counter_of_a_hook_that_assigns_no_rate_continues_after_a_resume(capsys):
    def create_hook(*_):
        steps = itertools.count(1)
        return lambda *_: print(next(steps))

    measure_rates(create_hook, {})
    assert capsys.readouterr().out.split().count("11") == 2  # the resumed job and plain PyTorch


def test_a_logging_hook_repeats_its_setup_after_a_resume(monkeypatch):
    def create_optimizer(parameters, learning_rate):
        monkeypatch.setenv("LOGGER_STATE", "closed")  # that of a library in a new process
        optimizer, state = torch.optim.AdamW(parameters.values(), learning_rate), SimpleNamespace(is_initialized=False)

        def write_log(*_):
            if not state.is_initialized:
                os.environ["LOGGER_STATE"], state.is_initialized = "open", True

        optimizer.register_step_post_hook(write_log)
        return optimizer

    def build_pipeline():
        return Pipeline([SometimesUnused()], create_optimizer=create_optimizer)

    states = Chain(build_pipeline, rule="backprop").train_steps(range(2)).dump_states()
    Chain(build_pipeline, rule="backprop", states=states).train_steps([2])
    assert os.environ["LOGGER_STATE"] == "open"


def test_a_view_of_a_weight_is_not_saved_as_a_view_of_an_empty_parameter():
    def build_pipeline():
        def create_optimizer(parameters, learning_rate):
            optimizer, state = torch.optim.AdamW(parameters.values(), learning_rate), {}

            def set_rate(*_):
                view = state.setdefault("view", parameters["0.weight"].detach())
                optimizer.param_groups[0]["lr"] = learning_rate * view.equal(parameters["0.weight"])

            optimizer.register_step_pre_hook(set_rate)
            return optimizer

        layer = torch.nn.Linear(FEATURE_COUNT, CLASS_COUNT)
        layer.empty = torch.nn.Parameter(torch.empty(0))
        return Pipeline([layer], create_optimizer=create_optimizer)

    chain = Chain(build_pipeline, rule="backprop").train_steps(range(2))
    resumed = Chain(build_pipeline, rule="backprop", states=chain.dump_states()).train_steps([2])
    np.testing.assert_equal(resumed.get_parameters(), chain.train_steps([2]).get_parameters())


def test_a_replay_counts_the_steps_before_a_restart_that_saved_no_variable():
    rates = []

    def create_optimizer(parameters, learning_rate):
        optimizer, factor = CountingOptimizer(parameters.values(), learning_rate), 1

        def set_rate(*_):
            nonlocal factor
            factor *= 0.1 if optimizer.update_count == 5 else 1
            optimizer.param_groups[0]["lr"] = learning_rate * factor

        optimizer.register_step_pre_hook(set_rate)
        optimizer.register_step_pre_hook(lambda item, *_: rates.append(float(item.param_groups[0]["lr"])))
        return optimizer

    states, build_pipeline = None, lambda: Pipeline([SometimesUnused()], create_optimizer=create_optimizer)
    for steps, rate in ((range(4), 0.01), (range(4, 8), 0.01), ([8], 0.005)):
        states = (
            Chain(build_pipeline, rule="backprop", states=states, learning_rate=rate).train_steps(steps).dump_states()
        )
    assert rates[-1] == pytest.approx(0.0005)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 451: the counter is taken for the optimizer's")
def test_a_replay_leaves_a_post_hooks_own_counter_to_it():
    class StateCountingOptimizer(CountingOptimizer):
        def step(self):
            self.state[self.param_groups[0]["params"][0]]["step"] = 0

    def create_hook(optimizer, rate, _):
        calls = itertools.count()

        def set_rate(*_):
            (group,), _ = optimizer.param_groups, next(calls)
            group["step"] = group.get("step", 0) + 1
            group["lr"] = rate / group["step"]

        optimizer.register_step_post_hook(set_rate)
        return lambda *_: None

    actual, expected = measure_rates(create_hook, {"learning_rate": 0.003}, StateCountingOptimizer)
    assert actual == pytest.approx(expected[-3:])


def test_a_replayed_post_hook_reads_the_counter_of_its_own_step():
    def create_hook(optimizer, rate, _):
        state = SimpleNamespace(divisor=1)

        def set_rate(*_):
            state.divisor += optimizer.param_groups[0].get("step", 0)
            optimizer.param_groups[0]["lr"] = rate / state.divisor

        optimizer.register_step_post_hook(set_rate)
        return lambda *_: None

    actual, expected = measure_rates(create_hook, {"learning_rate": 0.003}, CountingOptimizer)
    assert actual == pytest.approx(expected[-3:])
