"""Programs with state outside their `state_dict`. Each gives plain PyTorch's result, or is refused with the remedy."""

import csv
import datetime
import gzip
import io
import itertools
import json
import os
import runpy
import shutil
import tarfile
import time
from collections import OrderedDict, deque
from collections.abc import Callable
from contextlib import ExitStack
from functools import cache, partial
from importlib.util import module_from_spec, spec_from_file_location
from operator import methodcaller
from pathlib import Path
from types import SimpleNamespace
from typing import NamedTuple

import numpy as np
import pytest
import safetensors.numpy
import torch
from safetensors import safe_open
from safetensors.torch import load_file, save_file
from torch import nn
from torch.nn import functional

from kinetic.backends.probe_record import ModelChangedError, list_changed_stages
from kinetic.backends.pytorch.validation import probe, state_checks
from kinetic.backends.pytorch.validation.rebuild_probe import describe_inputs
from kinetic.errors import ConfigError
from kinetic.pytorch import Pipeline
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain, convert_to_tensors, create_model
from tests.unit.test_pytorch_backward import create_sgd
from tests.unit.test_pytorch_recipes import reopen_model

THRESHOLD = 30  # the number of calls after which hidden state has an effect; the checks at start make fewer
LEARNING_RATE = 0.1
global_step = 0


class Program(NamedTuple):
    """`transform` gets the first stage and its outputs. `trigger` changes something outside the process."""

    transform: Callable = lambda _, values: values
    trigger: Callable = lambda: None
    initialize: Callable = lambda _: None  # gets the first stage in each call of the factory
    create_options: Callable = lambda _: {}  # returns arguments of `Pipeline` for the first stage

    def build_pipeline(self, **options):
        self.initialize(layer := Layer(self.transform))
        options = {"create_optimizer": create_sgd} | self.create_options(layer) | options
        return Pipeline([layer, nn.Linear(FEATURE_COUNT, CLASS_COUNT)], **options)


class Layer(nn.Linear):
    class_step = 0

    def __init__(self, transform):
        super().__init__(FEATURE_COUNT, FEATURE_COUNT)
        self.transform, self.step, self.temperature, self.cache = transform, 0, 2.0, None
        self.schedule, self.counter = SimpleNamespace(steps={"train": 0}), itertools.count()
        self.history = []
        self.register_buffer("unsaved_step", torch.tensor(0), persistent=False)

    def forward(self, features):
        return self.transform(self, super().forward(features))


def count_in_attribute(layer):
    layer.step += 1
    return layer.step


def count_in_nested_item(layer):
    layer.schedule.steps["train"] += 1
    return layer.schedule.steps["train"]


def count_in_class(layer):
    type(layer).class_step += 1
    return type(layer).class_step


def count_in_global(_):
    global global_step
    global_step += 1
    return global_step


def count_in_history(create_history, add_item, *_):
    history = create_history()
    return lambda _: add_item(history, len(history)) or len(history)


def count_in_appended_file(directory, _):
    def count_calls(_):
        with (directory / "passes").open("a") as file:
            file.write(".")
            return file.tell()

    return count_calls


def count_in_json_file(directory, _):
    (path := directory / "state.json").write_text('{"step": 0}')

    def count_calls(_):
        path.write_text(json.dumps({"step": (step := json.loads(path.read_text())["step"] + 1)}))
        return step

    return count_calls


def count_in_open_file(mode, directory, stack):
    file = stack.enter_context((directory / "passes").open(mode))
    return lambda _: file.write(".") and file.tell()


def count_with_reader(open_file, mode, create_reader, read_line, directory, stack):
    with open_file(directory / "counts", "wt") as file:
        file.writelines(f"{count:04}\n" for count in range(10_000))
    reader = create_reader(stack.enter_context(open_file(directory / "counts", mode)))
    return lambda _: int(read_line(reader))


# By name: a function of a directory and an `ExitStack`. It returns a function of the layer that counts its calls.
LAYER_COUNTERS = {
    "attribute": lambda *_: count_in_attribute,
    "unsaved buffer": lambda *_: lambda layer: int(layer.unsaved_step.add_(1)),
    "list attribute": lambda *_: lambda layer: layer.history.append(0.5) or len(layer.history),
}
OTHER_COUNTERS = {
    "nested item": lambda *_: count_in_nested_item,
    "class": lambda *_: count_in_class,
    "global": lambda *_: count_in_global,
    "iterator": lambda *_: lambda layer: next(layer.counter),
    "list": partial(count_in_history, list, list.append),
    "deque": partial(count_in_history, deque, deque.append),
    "set": partial(count_in_history, set, set.add),
    "dict": partial(count_in_history, dict, dict.setdefault),
    "appended file": count_in_appended_file,
    "JSON file": count_in_json_file,
    **{f"open file {mode}": partial(count_in_open_file, mode) for mode in ("w", "a", "w+")},
    **{f"next {mode}": partial(count_with_reader, open, mode, iter, next) for mode in ("r", "rb")},
    **{
        f"readline {mode}": partial(count_with_reader, open, mode, iter, methodcaller("readline"))
        for mode in ("r", "rb")
    },
    "gzip": partial(count_with_reader, gzip.open, "rt", iter, next),
    "csv": partial(count_with_reader, open, "r", csv.reader, lambda reader: next(reader)[0]),
    "descriptor": partial(count_with_reader, open, "rb", methodcaller("fileno"), lambda number: os.read(number, 5)),
}


def scale_later(create_counter, gain, directory, stack):
    count_calls = create_counter(directory, stack)
    return Program(lambda layer, values: values * (gain if count_calls(layer) > THRESHOLD else 1))


def scale_by_clock(read_seconds, *_):
    started_at = [read_seconds()]
    return Program(
        lambda _, values: values * (2 if read_seconds() - started_at[-1] > 900 else 1),
        trigger=lambda: started_at.append(started_at[0] - 1000),
    )


def scale_by_shared_file(directory, _):
    (path := directory / "gain").write_text("1")
    return Program(lambda _, values: values * int(path.read_text()), trigger=lambda: path.write_text("2"))


def log_times(directory, _):
    def write_log(_, values):
        with (directory / "log.csv").open("a") as file:
            file.write("time\n" * (file.tell() == 0) + f"{time.time()}\n")
        return values

    return Program(write_log)


def anneal_temperature(rate, layer, values):
    layer.temperature = max(0.5, rate * layer.temperature)
    return values / layer.temperature


def decay_periodically(layer, values):
    layer.temperature *= 0.9 if count_in_attribute(layer) % THRESHOLD == 0 else 1
    return values / layer.temperature


def reverse_gradient_later(count_calls, layer, values):
    sign = -1 if count_calls(layer) > THRESHOLD else 1
    if values.requires_grad:
        values.register_hook(lambda gradient: sign * gradient)
    return values


def keep_first_mean(layer, values):
    if layer.training and layer.cache is None:
        layer.cache = values.detach().mean()
    return values - layer.cache if layer.training else values


def gate_hidden_counter(*_):
    """The gate is closed at the initial weights."""
    return Program(
        lambda layer, values: values + layer.gate * count_in_nested_item(layer),
        initialize=lambda layer: setattr(layer, "gate", nn.Parameter(torch.zeros(()))),
    )


def anneal_loss(*_):
    steps = itertools.count()

    def compute_loss(outputs, labels):
        return functional.cross_entropy(outputs, labels) + (next(steps) > 4 * THRESHOLD) * outputs.square().mean()

    return Program(create_options=lambda _: {"loss": compute_loss, "count_labels": lambda labels, _: len(labels)})


def anneal_in_step_hook(first_step, *_):
    def create_options(layer):
        def create_optimizer(parameters, learning_rate):
            optimizer, steps = create_sgd(parameters, learning_rate), itertools.count()
            optimizer.register_step_post_hook(lambda *_: setattr(layer, "temperature", 2 - (next(steps) >= first_step)))
            return optimizer

        return {"create_optimizer": create_optimizer}

    return Program(lambda layer, values: values / layer.temperature, create_options=create_options)


def cache_kernel(select_cache, is_cleared, *_):
    """A layer keeps a function of its weights in evaluation mode."""

    def apply_kernel(layer, values):
        cache, kernel = layer.get_cache(), layer.weight.tanh()
        if layer.training and is_cleared:
            cache.clear()
        return values @ (kernel if layer.training else cache.setdefault("kernel", kernel))

    def initialize(layer):
        cache = select_cache(layer)
        layer.get_cache = lambda: cache

    return Program(apply_kernel, initialize=initialize)


CACHES = {
    "closure": lambda _: {},
    "attribute": lambda layer: vars(layer).setdefault("kernels", OrderedDict()),
    "item": lambda layer: vars(layer).setdefault("kernels", {"": {}})[""],
    "object": lambda layer: vars(layer.schedule).setdefault("kernels", {}),
}


def cache_initial_kernel(*_):
    def apply_kernel(layer, values):
        layer.cache = layer.weight.tanh() if layer.training else layer.cache
        return values @ layer.cache

    # Plain PyTorch evaluates with the kernel of the last training pass, so the test makes one.
    return Program(apply_kernel, initialize=lambda layer: setattr(layer, "cache", layer.weight.detach().tanh()))


def cache_frozen_kernel(*_):
    def apply_kernel(layer, values):
        layer.cache = layer.frozen.tanh() if layer.cache is None else layer.cache
        return values @ layer.cache

    frozen = torch.randn(FEATURE_COUNT, FEATURE_COUNT)
    return Program(apply_kernel, initialize=lambda layer: setattr(layer, "frozen", nn.Parameter(frozen.clone(), False)))


def share_mask_between_models(*_):
    masks = {}
    return Program(lambda layer, values: values * masks.setdefault(layer.training, torch.ones(1)))


def draw_unseeded_projection(*_):
    def initialize(layer):
        layer.cache = torch.tensor(np.random.default_rng().standard_normal(FEATURE_COUNT, np.float32))

    return Program(lambda layer, values: values * layer.cache, initialize=initialize)


def read_back_saved_file(directory, _):
    def initialize(layer):
        torch.save(torch.full((1,), 2.0), directory / "temporary.pt")
        layer.cache = torch.load(directory / "temporary.pt")

    return Program(
        lambda layer, values: values * layer.cache,
        trigger=lambda: torch.save(torch.zeros(1), directory / "temporary.pt"),
        initialize=initialize,
    )


def load_with_safe_open(path):
    with safe_open(path, "pt") as file:
        return {"gain": file.get_tensor("gain")}


def load_with_file_io(path):
    with io.FileIO(path) as file:
        return torch.load(file)


def save_archive(tensors, path):
    torch.save(tensors, member_path := path.with_name("member"))
    with tarfile.open(path, "w:bz2") as archive:
        archive.add(member_path, "member")


def load_archive(path):
    with tarfile.open(path) as archive:
        return torch.load(archive.extractfile("member"))


def save_source(tensors, path):
    path.with_suffix(".py").write_text(f"import torch\ngain = torch.tensor({tensors['gain'].tolist()})")
    shutil.rmtree(path.with_name("__pycache__"), ignore_errors=True)


def load_module(path):
    spec = spec_from_file_location("settings", path.with_suffix(".py"))
    exec(
        spec.loader.source_to_code(Path(spec.origin).read_bytes(), spec.origin), vars(module := module_from_spec(spec))
    )
    return vars(module)


def save_linked_file(tensors, path):
    torch.save(tensors, target := path.with_name(f"{len(list(path.parent.glob('*.pt')))}.pt"))
    path.unlink(missing_ok=True)
    path.symlink_to(target)


def save_many_files(tensors, path):
    torch.save(tensors, path)
    for index in range(100):
        path.with_name(f"{index}.bin").write_bytes(b"1")


def load_many_files(path):
    return torch.load(path) | {item.name: item.read_bytes() for item in path.parent.glob("*.bin")}


# By name: the functions that save and load a dictionary of tensors.
FILE_FORMATS = {
    "torch": (torch.save, torch.load),
    "mmap": (torch.save, lambda path: torch.load(path, mmap=True)),
    "FileIO": (torch.save, load_with_file_io),
    "large": (lambda tensors, path: torch.save(tensors | {"": torch.zeros(1 << 20)}, path), torch.load),
    "loadtxt": (lambda tensors, path: np.savetxt(path, tensors["gain"]), lambda path: {"gain": np.loadtxt(path)}),
    "genfromtxt": (lambda tensors, path: np.savetxt(path, tensors["gain"]), lambda path: {"gain": np.genfromtxt(path)}),
    "npz": (lambda tensors, path: np.savez(path, **tensors), np.load),
    "archive": (save_archive, load_archive),
    "safetensors": (save_file, load_file),
    "safetensors.numpy": (save_file, safetensors.numpy.load_file),
    "safe_open": (save_file, load_with_safe_open),
    "module": (save_source, load_module),
    "run_path": (save_source, lambda path: runpy.run_path(path.with_suffix(".py"))),
    "copied module": (save_source, lambda path: runpy.run_path(shutil.copy(path.with_suffix(".py"), f"{path}.py"))),
    "link": (save_linked_file, lambda path: torch.load(path.resolve())),
    "listing": (save_linked_file, lambda path: torch.load(max(path.parent.glob("*.pt")))),
    "many files": (save_many_files, load_many_files),
}


def load_gain(save_tensors, load_tensors, convert_gain, directory, _):
    def initialize(layer):
        layer.cache = convert_gain(load_tensors(path)["gain"].item())

    save_tensors({"gain": torch.tensor([1.0])}, path := directory / "gain.npz")
    return Program(
        lambda layer, values: values * layer.cache,
        trigger=lambda: save_tensors({"gain": torch.tensor([5.0])}, path),
        initialize=initialize,
    )


def load_initial_values(directory, _):
    """The checkpoint replaces trainable values, so their file may change."""
    torch.save(torch.zeros(FEATURE_COUNT), path := directory / "bias.pt")
    return Program(
        trigger=lambda: torch.save(torch.ones(FEATURE_COUNT), path),
        initialize=lambda layer: layer.bias.data.copy_(torch.load(path)),
    )


def wrap_transform(transform):
    return lambda *_: Program(transform)


# Each table has, by name, a function of a directory and an `ExitStack` that returns a `Program`.
EXACT_PROGRAMS = {
    **{
        f"unused count in {name}": partial(scale_later, counter, 1)
        for name, counter in (LAYER_COUNTERS | OTHER_COUNTERS).items()
    },
    **{f"cleared cache in {name}": partial(cache_kernel, cache, True) for name, cache in CACHES.items()},
    "logged times": log_times,
    "cache of the initial weights": cache_initial_kernel,
    "cache of frozen weights": cache_frozen_kernel,
    "mask that models share": share_mask_between_models,
    "file that the factory writes": read_back_saved_file,
    "file of initial values": load_initial_values,
}
REFUSED_PROGRAMS = {
    **{f"count in {name}": partial(scale_later, counter, 2) for name, counter in LAYER_COUNTERS.items()},
    **{
        f"count in {name}": partial(scale_later, OTHER_COUNTERS[name], 2)
        for name in ("nested item", "class", "global", "iterator", "list", "deque")
    },
    "late gradient reversal by an item": wrap_transform(partial(reverse_gradient_later, count_in_nested_item)),
    "late step hook": partial(anneal_in_step_hook, THRESHOLD),
    **{f"permanent cache in {name}": partial(cache_kernel, cache, False) for name, cache in CACHES.items()},
    "annealed temperature": wrap_transform(partial(anneal_temperature, 0.999)),
    "mean of the first batch": wrap_transform(keep_first_mean),
    "counter behind a closed gate": gate_hidden_counter,
    "late unfreezing": wrap_transform(lambda layer, x: x if count_in_attribute(layer) > THRESHOLD else x.detach()),
    "late gradient reversal": wrap_transform(partial(reverse_gradient_later, count_in_attribute)),
    "step hook": partial(anneal_in_step_hook, 0),
    "unseeded projection": draw_unseeded_projection,
}
STOPPED_PROGRAMS = {
    **{f"count in {name}": partial(scale_later, counter, 2) for name, counter in OTHER_COUNTERS.items()},
    "monotonic": partial(scale_by_clock, time.monotonic),
    "perf_counter": partial(scale_by_clock, time.perf_counter),
    "datetime": partial(scale_by_clock, lambda: datetime.datetime.now().timestamp()),
    "file of another process": scale_by_shared_file,
    "slowly annealed temperature": wrap_transform(partial(anneal_temperature, 0.999999)),
    "periodic decay": wrap_transform(decay_periodically),
    "late gradient reversal": wrap_transform(partial(reverse_gradient_later, count_in_nested_item)),
    "annealed loss": anneal_loss,
    "late step hook": partial(anneal_in_step_hook, THRESHOLD),
}
CHANGED_PROGRAMS = {
    **{name: partial(load_gain, *functions, float) for name, functions in FILE_FORMATS.items()},
    **{
        f"safe_open as {convert_gain.__name__}": partial(load_gain, *FILE_FORMATS["safe_open"], convert_gain)
        for convert_gain in (int, np.float32, torch.tensor)
    },
}


def parametrize_programs(programs):
    return pytest.mark.parametrize("program", programs.values(), ids=programs.keys(), indirect=True)


@pytest.fixture
def program(request, tmp_path, monkeypatch):
    monkeypatch.setattr(probe, "IDLE_RATIO", 0)  # a probe before each pass
    monkeypatch.setattr(Layer, "class_step", 0)
    monkeypatch.setitem(globals(), "global_step", 0)
    with ExitStack() as stack:
        yield request.param(tmp_path, stack)


def create_chain(factory):
    return Chain(factory, rule="backprop", learning_rate=LEARNING_RATE, microbatches_per_step=1)


def compute_loss(model, batch):
    return functional.cross_entropy(model(torch.tensor(batch.features)), torch.tensor(batch.labels).long())


def assert_equal_to_pytorch(chain, model, steps):
    """Train both for `steps`, and compare their held-out losses."""
    for step in steps:
        model.train().zero_grad()
        compute_loss(model, chain.dataset.read_microbatches(range(step, step + 1))).backward()
        torch.optim.SGD(model.parameters(), LEARNING_RATE).step()
    compute_loss(model, batch := chain.dataset.read_microbatches(range(5000, 5001)))
    actual = chain.model.evaluate(chain.train_steps(steps).get_parameters(), [batch])["loss"]
    assert actual == pytest.approx(compute_loss(model.eval(), batch).item(), rel=1e-4)


def create_chain_and_model(program):
    chain, model = create_chain(program.build_pipeline), nn.Sequential(*program.build_pipeline().stages)
    model.load_state_dict(convert_to_tensors(chain.get_parameters()))
    return chain, model


@parametrize_programs(EXACT_PROGRAMS)
def test_program_gives_the_result_of_pytorch_also_after_a_restart(program):
    chain, model = create_chain_and_model(program)
    assert_equal_to_pytorch(chain, model, range(THRESHOLD // 2))
    program.trigger()
    chain.stages[0] = reopen_model(chain.model, chain.model.profile, is_validated=True).create_stage(0)
    assert_equal_to_pytorch(chain, model, range(THRESHOLD // 2, THRESHOLD // 2 + 3))


@parametrize_programs(REFUSED_PROGRAMS)
def test_program_is_refused_at_start(program):
    with pytest.raises(ConfigError, match=r"stage 0 .*not saved.*register_buffer"):
        create_model(program.build_pipeline)
    create_model(partial(program.build_pipeline, verify_passes=False))


def test_loss_with_a_late_counter_is_refused_at_start():
    with pytest.raises(ConfigError, match=r"stage 1 .*not saved \(Pipeline.loss.steps\)"):
        create_model(anneal_loss().build_pipeline)


@parametrize_programs(STOPPED_PROGRAMS)
def test_program_stops_the_job_once_its_state_has_an_effect(program, monkeypatch):
    """The periodic probes must find these without the checks of counters at start."""
    monkeypatch.setattr(state_checks, "read_counts", lambda _: {})
    monkeypatch.setattr("kinetic.backends.pytorch.optimizers.checks.read_hook_counts", lambda _: {})
    chain = create_chain(program.build_pipeline).train_steps(range(3))
    program.trigger()
    with pytest.raises(ConfigError, match=r"repeated pass differs.*register_buffer"):
        chain.train_steps(range(3, 1000))


@parametrize_programs(CHANGED_PROGRAMS)
def test_only_a_new_build_is_refused_after_a_change_of_the_factorys_file(program):
    chain, model = create_chain_and_model(program)
    assert_equal_to_pytorch(chain, model, range(2))
    program.trigger()
    assert_equal_to_pytorch(chain, model, range(2, 4))
    reopen = partial(reopen_model, chain.model, chain.model.profile)
    with pytest.raises(ModelChangedError, match=r"stage 0 .*a file.*resume"):
        reopen(is_validated=True).create_stage(0)
    with pytest.raises(ModelChangedError):
        reopen(is_validated=True).evaluate(chain.get_parameters(), chain.dataset.iterate_validation())
    reopen(is_validated=True).create_stage(1)
    reopen_model(resumed := reopen(), resumed.profile, is_validated=True).create_stage(0)


def build_configured_pipeline(settings):
    def create_optimizer(parameters, _):
        return torch.optim.AdamW(parameters.values(), settings["lr"], betas=(0.9, settings["beta"]))

    stages = [nn.Sequential(nn.Linear(FEATURE_COUNT, 64), nn.Dropout(settings["dropout"])), nn.Linear(64, CLASS_COUNT)]
    loss = nn.CrossEntropyLoss(label_smoothing=settings["smoothing"])
    return Pipeline(stages, loss=loss, create_optimizer=create_optimizer)


@pytest.mark.parametrize(
    ("name", "stage", "message"),
    [("dropout", 0, "other outputs"), ("smoothing", 1, "other outputs"), ("lr", 0, "lr=0.2"), ("beta", 1, "betas=0.2")],
)
def test_restarted_worker_refuses_an_edited_setting_that_only_training_uses(name, stage, message):
    settings = {"dropout": 0.1, "smoothing": 0.1, "lr": 0.1, "beta": 0.1}
    chain = Chain(partial(build_configured_pipeline, settings))
    settings[name] = 0.2
    reopen = partial(reopen_model, chain.model, chain.model.profile, is_validated=True)
    with pytest.raises(ModelChangedError, match=f"stage {stage} .*{message}"):
        (model := reopen()).create_stage(stage)
        model.create_optimizer(stage, None)
    if name != "smoothing":
        assert reopen().evaluate(chain.get_parameters(), chain.dataset.iterate_validation()) == chain.evaluate_model()


def test_job_record_holds_no_input_tokens():
    tokens = torch.randint(1, 30_000, (4, 200)) * (torch.arange(200) < 150)
    (spec,) = describe_inputs(probe.ProbeInputs([tokens], {}), None, torch.device("cpu")).tensors
    assert spec.shape == (4, 200) and len(spec.data) < 40


@parametrize_programs({"torch": CHANGED_PROGRAMS["torch"]})
def test_evaluator_outlasts_the_factorys_file(program, tmp_path):
    chain, model = create_chain_and_model(program)
    chain.model = reopen_model(chain.model, chain.model.profile, is_validated=True)
    (tmp_path / "gain.npz").unlink()
    for steps in (range(3), range(3, 6)):
        assert_equal_to_pytorch(chain, model, steps)


@parametrize_programs({"torch": CHANGED_PROGRAMS["torch"]})
def test_new_build_is_refused_after_a_change_although_the_initial_weights_are_gone(program, tmp_path):
    save_file(nn.Sequential(*program.build_pipeline().stages).state_dict(), path := tmp_path / "initial.safetensors")
    chain = Chain(program.build_pipeline, rule="backprop", model={"initial_weights": str(path)})
    parameters = chain.get_parameters()
    path.unlink()
    program.trigger()
    with pytest.raises(ModelChangedError):
        model = reopen_model(chain.model, chain.model.profile, is_validated=True, saved_parameters=parameters)
        model.evaluate(parameters, chain.dataset.iterate_validation())


class FixedTensorStage(nn.Module):
    def __init__(self, slope):
        super().__init__()
        self.frozen = nn.Linear(FEATURE_COUNT, 16).requires_grad_(False)
        self.norm, self.slope, self.kernel = nn.BatchNorm1d(16), slope, None
        self.register_buffer("order", torch.randperm(16))

    def forward(self, features):
        self.kernel = self.frozen.weight.tanh() if self.kernel is None else self.kernel
        return functional.leaky_relu(self.norm(self.frozen(features) + features @ self.kernel.T), self.slope)[
            :, self.order
        ]


def build_pipeline_with_fixed_tensors(settings):
    if "seeds" in settings:
        torch.manual_seed(next(settings["seeds"]))
    return Pipeline([FixedTensorStage(settings["slope"]), nn.Linear(16, CLASS_COUNT)])


def start_without_initial_weights(factory, settings, directory):
    """Return a chain after three steps, and a function that builds its model as a restarted process does."""
    stages = build_pipeline_with_fixed_tensors(settings | {"seeds": itertools.count(100)}).stages
    save_file(nn.Sequential(*stages).state_dict(), path := directory / "initial.safetensors")
    chain = Chain(factory, rule="backprop", model={"initial_weights": str(path)}).train_steps(range(3))
    chain.evaluate_model()  # The evaluator is built while the file exists.
    path.unlink()
    return chain, partial(reopen_model, chain.model, is_validated=True, saved_parameters=chain.get_parameters())


def test_cached_factory_is_compared_without_the_initial_weights(tmp_path):
    factory = cache(partial(build_pipeline_with_fixed_tensors, settings := {"slope": 0.1}))
    chain, reopen = start_without_initial_weights(factory, settings, tmp_path)
    parameters, profile, expected_metrics = chain.get_parameters(), chain.model.profile, chain.evaluate_model()

    def restart_process(**options):
        factory.cache_clear()
        return reopen(profile, **options)

    restart_process().create_stage(0)
    model = restart_process(saved_parameters={})
    assert model.evaluate(parameters, chain.dataset.iterate_validation()) == expected_metrics
    settings["slope"] = 0.11
    with pytest.raises(ModelChangedError, match="stage 0 that computes other outputs"):
        restart_process().create_stage(0)
    with pytest.raises(ModelChangedError, match="stage 0 that computes other outputs"):
        restart_process(saved_parameters={}).evaluate(parameters, chain.dataset.iterate_validation())


def test_builds_are_compared_although_each_has_other_buffers_and_frozen_parameters():
    chain = Chain(partial(build_pipeline_with_fixed_tensors, settings := {"slope": 0.1, "seeds": itertools.count()}))
    reopen = partial(reopen_model, chain.model, chain.model.profile, is_validated=True)
    reopen().create_stage(0)
    settings["slope"] = 0.11
    with pytest.raises(ModelChangedError, match="stage 0 that computes other outputs"):
        reopen().create_stage(0)


class ReducedPrecisionStage(nn.Module):
    def __init__(self, settings):
        super().__init__()
        self.first, self.second, self.settings = nn.Linear(FEATURE_COUNT, 64), nn.Linear(64, 64), dict(settings)
        self.table = None

    def forward(self, features):
        dtype, gain = self.settings["dtype"], self.settings["gain"]
        with torch.autocast("cpu", dtype, enabled=self.settings["is_autocast"]):
            values = self.second(functional.gelu(self.first(features), approximate=self.settings["gelu"])).to(dtype)
        self.table = torch.eye(64, dtype=dtype) if self.table is None else self.table
        return gain * (values @ self.table).float()


@pytest.mark.parametrize("is_autocast", [True, False])
@pytest.mark.parametrize("edit", [{"gain": 1.001}, {"gelu": "tanh"}, {"dtype": torch.float16}], ids=str)
def test_small_edit_of_a_stage_in_bfloat16_is_refused(is_autocast, edit):
    settings = {"is_autocast": is_autocast, "dtype": torch.bfloat16, "gain": 1.0, "gelu": "none"}
    chain = Chain(lambda: Pipeline([ReducedPrecisionStage(settings), nn.Linear(64, CLASS_COUNT)]))
    reopen = partial(reopen_model, chain.model, chain.model.profile, is_validated=True)
    chain.stages[0] = reopen().create_stage(0)
    parameters = chain.train_steps(range(2)).get_parameters()
    assert reopen().evaluate(parameters, chain.dataset.iterate_validation()) == chain.evaluate_model()
    settings |= edit
    with pytest.raises(ModelChangedError, match="stage 0 that computes other outputs"):
        reopen().create_stage(0)
    with pytest.raises(ModelChangedError, match="stage 0 that computes other outputs"):
        reopen().evaluate(parameters, chain.dataset.iterate_validation())


@pytest.mark.parametrize("is_seeded", [True, False])
def test_builds_without_the_initial_weights_are_compared_despite_other_buffers_and_frozen_parameters(
    tmp_path, is_seeded
):
    settings = {"slope": 0.1} | ({} if is_seeded else {"seeds": itertools.count()})
    chain, reopen = start_without_initial_weights(
        partial(build_pipeline_with_fixed_tensors, settings), settings, tmp_path
    )
    parameters, profile, expected_metrics = chain.get_parameters(), chain.model.profile, chain.evaluate_model()
    reopen(profile).create_stage(0)
    assert reopen(profile).evaluate(parameters, chain.dataset.iterate_validation()) == expected_metrics
    settings["slope"] = 0.2
    with pytest.raises(ModelChangedError, match="stage 0 that computes other outputs"):
        reopen(profile).create_stage(0)
    with pytest.raises(ModelChangedError, match="stage 0 that computes other outputs"):
        reopen(profile, saved_parameters={}).evaluate(parameters, chain.dataset.iterate_validation())
    resumed_profile = reopen_model(chain.model, profile, saved_parameters={}).profile
    assert list_changed_stages(profile, resumed_profile) == [0]
    reopen(resumed_profile).create_stage(0)
    settings["slope"] = 0.3
    with pytest.raises(ModelChangedError, match="stage 0 that computes other outputs"):
        reopen(resumed_profile).create_stage(0)
