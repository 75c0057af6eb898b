"""State that layers keep outside their saved tensors: caches, stored terms, histories, clocks and files."""

import csv
import datetime
import gzip
import io
import json
import os
import tarfile
import time
from collections import OrderedDict, deque
from operator import methodcaller
from pathlib import Path
from time import perf_counter
from types import SimpleNamespace

import numpy as np
import pytest
import safetensors.numpy
import torch
from safetensors import safe_open
from safetensors.torch import load_file, save_file
from torch import nn
from torch.nn import functional

from kinetic.errors import ConfigError
from kinetic.pytorch import Pipeline
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain, convert_to_tensors, create_model
from tests.unit.test_pytorch_backward import Layer, create_factory
from tests.unit.test_pytorch_recipes import reopen_model


def assert_loss_matches_pytorch(chain, stages):
    model, batch = nn.Sequential(*stages).eval(), chain.dataset.read_microbatches(range(1))
    model.load_state_dict(convert_to_tensors(chain.get_parameters()))
    expected = functional.cross_entropy(model(torch.tensor(batch.features)), torch.tensor(batch.labels).long())
    assert chain.model.evaluate(chain.get_parameters(), [batch])["loss"] == pytest.approx(expected.item())


class Normalizer(nn.Linear):
    def __init__(self):
        super().__init__(FEATURE_COUNT, CLASS_COUNT)
        self.register_buffer("deviation", torch.ones(FEATURE_COUNT))
        self.inverse = 1 / self.deviation
        self.register_load_state_dict_post_hook(lambda layer, _: setattr(layer, "inverse", 1 / layer.deviation))

    def forward(self, features):
        return super().forward(features * self.inverse)


def test_load_hooks_run_for_initial_weights_evaluation_and_a_restore(tmp_path):
    path = tmp_path / "initial.safetensors"
    save_file(nn.Sequential(Normalizer()).state_dict() | {"0.deviation": torch.arange(1.0, 7)}, path)
    chain = Chain(lambda: [Normalizer()], model={"initial_weights": str(path)}).train_steps(range(5))
    assert_loss_matches_pytorch(chain, [Normalizer()])
    restored = Chain(lambda: [Normalizer()], states=chain.dump_states())
    assert restored.train_steps([5]).evaluate_model() == chain.train_steps([5]).evaluate_model()


@pytest.mark.parametrize(
    "convert",
    [
        lambda state: state["weights"],
        lambda state: {name.removeprefix("backbone."): item for name, item in state.items() if "backbone" in name},
        lambda state: {name: 2 * item for name, item in state.items()},
    ],
)
def test_a_model_may_override_load_state_dict_for_another_format(convert):
    class ConvertedModel(nn.Sequential):
        def load_state_dict(self, state):
            return super().load_state_dict(convert(state), strict=False)

    def build_pipeline(model_type=ConvertedModel):
        stage = model_type(nn.Linear(FEATURE_COUNT, 8), nn.BatchNorm1d(8), nn.Linear(8, CLASS_COUNT))
        return Pipeline([stage], model=model_type(stage))

    expected = Chain(lambda: build_pipeline(nn.Sequential)).train_steps(range(3))
    restored = Chain(build_pipeline, states=expected.dump_states())
    assert restored.train_steps([3]).evaluate_model() == expected.train_steps([3]).evaluate_model()


def test_an_evaluation_uses_no_cache_of_earlier_weights():
    def apply_cached_kernel(layer, values):
        if layer.training or not hasattr(layer, "kernel"):
            layer.kernel = layer.linear.weight.tanh()
        return values @ layer.kernel

    factory = create_factory(apply_cached_kernel)
    chain = Chain(factory)
    chain.evaluate_model()
    assert_loss_matches_pytorch(chain.train_steps(range(10)), factory().stages)


@pytest.mark.parametrize("convert", [torch.clone, torch.Tensor.item])
def test_a_head_may_call_a_loss_that_reads_a_stored_weight_penalty(convert):
    def store_penalty(layer, values):
        layer.penalty = convert(layer.linear.weight.square().mean())
        return layer.linear(values)

    def build_pipeline():
        stages = [nn.Linear(FEATURE_COUNT, FEATURE_COUNT), Layer(store_penalty)]
        return Pipeline(stages, loss=lambda *arguments: functional.cross_entropy(*arguments) + stages[1].penalty)

    chain = Chain(build_pipeline)
    chain.stages[0] = reopen_model(chain.model, chain.model.profile, is_validated=True).create_stage(0)
    assert chain.evaluate_model()["loss"] > chain.train_steps(range(10)).evaluate_model()["loss"]


@pytest.mark.parametrize(
    ("create_history", "add_item"),
    [(list, list.append), (deque, deque.append), (set, set.add), (dict, dict.setdefault)],
)
def test_the_length_of_a_history_is_refused_only_if_a_result_depends_on_it(create_history, add_item):
    def create_function(gain):
        history = create_history()

        def apply_gain(layer, values):
            add_item(history, len(history))
            return layer.linear(values) * (gain if len(history) > 500 else 1)

        return apply_gain

    create_model(create_factory(create_function(1)))
    with pytest.raises(ConfigError, match=r"history.*register_buffer"):
        create_model(create_factory(create_function(2)))


@pytest.mark.parametrize("source", ["clock", "file"])
def test_state_outside_the_process_is_refused(source, tmp_path):
    start = time.monotonic()

    def apply_gain(layer, values):
        with (tmp_path / "passes").open("a") as file:
            file.write(".")
            count = file.tell() if source == "file" else time.monotonic() - start
        return layer.linear(values) * (2 if count > 900 else 1)

    with pytest.raises(ConfigError, match=f"depends on .*{source}"):
        create_model(create_factory(apply_gain))


@pytest.mark.parametrize("source", ["imported_clock", "datetime", "counter_file"])
def test_other_forms_of_state_outside_the_process_are_refused(source, tmp_path):
    start, start_date, path = perf_counter(), datetime.datetime.now(), tmp_path / "state.json"
    path.write_text('{"step": 0}')

    def apply_gain(layer, values):
        step = json.loads(path.read_text())["step"]
        path.write_text(json.dumps({"step": step + 1}))
        counts = {
            "imported_clock": perf_counter() - start,
            "datetime": (datetime.datetime.now() - start_date).total_seconds(),
            "counter_file": step,
        }
        return layer.linear(values) * (2 if counts[source] > 900 else 1)

    with pytest.raises(ConfigError, match=r"depends on .*(clock|state\.json)"):
        create_model(create_factory(apply_gain))
    assert json.loads(path.read_text())["step"] < 20


def test_a_layer_may_log_times_to_a_file(tmp_path):
    clock = time.time

    def write_log(layer, values):
        with (tmp_path / "log.csv").open("a") as file:
            file.write("time\n" * (file.tell() == 0) + f"{time.time()}\n")
        return layer.linear(values)

    create_model(create_factory(write_log))
    header, *rows = (tmp_path / "log.csv").read_text().split()
    assert time.time is clock and header == "time" and len(rows) < 30
    assert max(map(float, rows)) <= time.time()


@pytest.mark.parametrize("mode", ["w", "a", "w+"])
def test_a_file_that_a_layer_keeps_open_is_refused_only_if_a_result_depends_on_it(mode, tmp_path):
    def create_function(gain):
        def apply_gain(layer, values):
            file.write("header\n" * (file.tell() == 0) + ".")
            return layer.linear(values) * (gain if file.tell() > 900 else 1)

        return apply_gain

    with (tmp_path / "passes").open(mode) as file:
        create_model(create_factory(create_function(1)))
        with pytest.raises(ConfigError, match="depends on the file"):
            create_model(create_factory(create_function(2)))
    assert len(text := (tmp_path / "passes").read_text()) < 60 and text.count("header") == 1


UNKNOWN_POSITION = pytest.mark.xfail(strict=True, reason="bug 78: the position of this reader is not visible")


@pytest.mark.parametrize(
    ("mode", "create_reader", "read_gain"),
    [
        *((mode, iter, function) for mode in ("r", "rb") for function in (methodcaller("readline"), next)),
        pytest.param("r", csv.reader, lambda reader: next(reader)[0], marks=UNKNOWN_POSITION),
        pytest.param("rb", methodcaller("fileno"), lambda descriptor: os.read(descriptor, 2), marks=UNKNOWN_POSITION),
    ],
)
def test_a_layer_that_reads_one_gain_in_each_pass_is_refused_only_if_the_gains_differ(
    tmp_path, mode, create_reader, read_gain
):
    def check_model(last_gain):
        (tmp_path / "gains").write_text("1\n" * 50 + f"{last_gain}\n" * 50)
        with (tmp_path / "gains").open(mode) as file:
            reader = create_reader(file)
            create_model(create_factory(lambda layer, values: layer.linear(values) * int(read_gain(reader))))

    check_model(last_gain=1)
    with pytest.raises(ConfigError, match="position in the file"):
        check_model(last_gain=2)


@pytest.mark.parametrize("open_file", [open, gzip.open])
def test_the_check_of_a_files_position_does_not_return_to_its_header(tmp_path, open_file):
    with open_file(tmp_path / "gains", "wt") as file:
        file.write("gain\n" + "1\n" * 500)
    with open_file(tmp_path / "gains", "rt") as file:
        next(file)
        create_model(create_factory(lambda layer, values: layer.linear(values) * int(next(file))))


@pytest.mark.xfail(strict=True, reason="bug 78: a layer that reads a file which another process changes is accepted")
def test_a_layer_that_reads_its_gain_from_a_file_is_refused(tmp_path):
    (tmp_path / "gain").write_text("1")
    with pytest.raises(ConfigError):
        create_model(create_factory(lambda layer, values: layer.linear(values) * int((tmp_path / "gain").read_text())))


@pytest.mark.parametrize("earlier_evaluation_count", [0, 1])
def test_evaluation_outlasts_a_file_that_the_factory_loads(tmp_path, earlier_evaluation_count):
    def apply_cached_kernel(layer, values):
        if layer.training or not hasattr(layer, "kernel"):
            layer.kernel = layer.linear.weight.sin()
        return values @ layer.kernel

    def build_stages():
        return [nn.Sequential(nn.BatchNorm1d(FEATURE_COUNT), *create_factory(apply_cached_kernel)().stages)]

    (path := tmp_path / "pretrained.bin").write_bytes(b"weights")
    chain = Chain(lambda: path.read_bytes() and build_stages())
    for _ in range(earlier_evaluation_count):
        chain.evaluate_model()
    if not earlier_evaluation_count:
        chain.model = reopen_model(chain.model, chain.model.profile, is_validated=True)
    path.unlink()
    for start in (0, 5):
        assert_loss_matches_pytorch(chain.train_steps(range(start, start + 5)), build_stages())


def test_evaluation_ignores_an_overwritten_file_that_the_factory_loads(tmp_path):
    def build_pipeline():
        gain = torch.load(path)
        return create_factory(lambda layer, values: layer.linear(values) * gain)()

    torch.save(torch.tensor(1.0), path := tmp_path / "gain.pt")
    chain, stages = Chain(build_pipeline), build_pipeline().stages
    chain.model = reopen_model(chain.model, chain.model.profile, is_validated=True)
    torch.save(torch.tensor(5.0), tmp_path / "new.pt")
    (tmp_path / "new.pt").replace(path)
    assert_loss_matches_pytorch(chain.train_steps(range(5)), stages)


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


NO_SNAPSHOT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 345: the file has no snapshot")


@pytest.mark.parametrize(
    ("save_tensors", "load_tensors", "value_count"),
    [
        (torch.save, torch.load, 1),
        (torch.save, lambda path: torch.load(path, mmap=True), 1),
        (lambda tensors, path: np.savetxt(path, tensors["gain"]), lambda path: {"gain": np.loadtxt(path)}, 1),
        (lambda tensors, path: np.savetxt(path, tensors["gain"]), lambda path: {"gain": np.genfromtxt(path)}, 1),
        (save_archive, load_archive, 1),
        (save_file, load_file, 1),
        pytest.param(torch.save, load_with_file_io, 1, marks=NO_SNAPSHOT),
        (save_file, safetensors.numpy.load_file, 1),
        (lambda tensors, path: np.savez(path, **tensors), np.load, 1),
        pytest.param(torch.save, torch.load, 1 << 20, marks=NO_SNAPSHOT),
        pytest.param(save_file, load_with_safe_open, 1, marks=NO_SNAPSHOT),
    ],
)
def test_new_process_ignores_an_overwritten_file_that_the_factory_loads(
    tmp_path, save_tensors, load_tensors, value_count
):
    def build_stages():
        gains.add(load_tensors(path)["gain"].mean().item())
        return [nn.Linear(FEATURE_COUNT, CLASS_COUNT)]

    save_tensors({"gain": torch.ones(value_count)}, path := tmp_path / "gain.npz")
    gains = set()
    model = create_model(build_stages)
    save_tensors({"gain": 5 * torch.ones(value_count)}, path)
    reopen_model(model, model.profile, is_validated=True)
    assert gains == {1.0}
    path.unlink()
    reopen_model(model, model.profile, is_validated=True)


def test_new_process_warns_only_of_a_changed_file_without_a_snapshot(tmp_path, caplog):
    paths = {tmp_path / "small.bin": 1, tmp_path / "large.bin": 5 << 20}
    for path, byte_count in paths.items():
        path.write_bytes(b"1" * byte_count)
    model = create_model(lambda: list(map(Path.read_bytes, paths)) and [nn.Linear(FEATURE_COUNT, CLASS_COUNT)])
    for value in (b"1", b"5"):
        for path, byte_count in paths.items():
            path.write_bytes(value * byte_count)
        reopen_model(model, model.profile, is_validated=True)
        assert "small.bin" not in caplog.text and ("large.bin" in caplog.text) == (value == b"5")


@pytest.mark.parametrize(
    ("save_tensors", "load_tensors"),
    [(torch.save, load_with_file_io), (torch.save, torch.load), (save_file, load_file)],
)
def test_new_process_warns_of_a_reader_that_bypasses_the_snapshot(tmp_path, caplog, save_tensors, load_tensors):
    save_tensors({"gain": torch.ones(1)}, path := tmp_path / "gain.bin")
    model = create_model(lambda: load_tensors(path) and [nn.Linear(FEATURE_COUNT, CLASS_COUNT)])
    save_tensors({"gain": torch.zeros(1)}, path)
    reopen_model(model, model.profile, is_validated=True)
    assert ("gain.bin" in caplog.text) == (load_tensors is load_with_file_io)


def test_a_factory_reads_back_what_it_has_saved(tmp_path):
    def build_stages():
        for expected in (torch.randn(3), torch.randn(3)):
            torch.save(expected, tmp_path / "temporary.pt")
            assert torch.load(tmp_path / "temporary.pt").equal(expected)
        return [nn.Linear(FEATURE_COUNT, CLASS_COUNT)]

    model = create_model(build_stages)
    torch.save(torch.zeros(3), tmp_path / "temporary.pt")
    reopen_model(model, model.profile, is_validated=True)


@pytest.mark.parametrize(
    ("save_tensors", "load_tensors"),
    [(torch.save, torch.load), (save_file, load_file), (save_file, load_with_safe_open)],
)
def test_reused_model_has_its_first_statistics_and_no_cache_of_earlier_weights(tmp_path, save_tensors, load_tensors):
    def apply_cached_kernel(layer, values):
        if not layer.training and not hasattr(layer, "kernel"):
            layer.kernel = layer.linear.weight.tanh()
        return layer.gain * values @ (layer.linear.weight.tanh() if layer.training else layer.kernel)

    def build_stages():
        layer = Layer(apply_cached_kernel)
        layer.register_buffer("gain", load_tensors(path)["gain"].clone(), persistent=False)
        return [layer]

    save_tensors({"gain": torch.tensor(1.0)}, path := tmp_path / "statistics")
    chain, stages = Chain(build_stages), build_stages()
    chain.evaluate_model()
    save_tensors({"gain": torch.tensor(5.0)}, tmp_path / "new")
    (tmp_path / "new").replace(path)
    assert_loss_matches_pytorch(chain.train_steps(range(10)), stages)


def test_reused_model_has_its_first_array_and_no_ordered_cache(tmp_path):
    def apply_cached_kernel(layer, values):
        kernel = layer.linear.weight.tanh()
        return layer.gain.item() * values @ (kernel if layer.training else layer.cache.setdefault("kernel", kernel))

    def build_stages():
        layer = Layer(apply_cached_kernel)
        layer.gain, layer.cache = load_with_safe_open(path)["gain"].numpy().copy(), OrderedDict()
        return [layer]

    save_file({"gain": torch.tensor(1.0)}, path := tmp_path / "statistics")
    chain, stages = Chain(build_stages), build_stages()
    chain.evaluate_model()
    save_file({"gain": torch.tensor(5.0)}, path)
    assert_loss_matches_pytorch(chain.train_steps(range(10)), stages)


@pytest.mark.parametrize("number_type", [float, np.float32, pytest.param(int, marks=NO_SNAPSHOT)])
def test_evaluation_keeps_a_number_from_a_file_that_native_code_reads(tmp_path, number_type):
    def build_stages():
        gain = number_type(load_with_safe_open(path)["gain"].item())
        return [Layer(lambda layer, values: layer.linear(values) * gain)]

    save_file({"gain": torch.tensor(1.0)}, path := tmp_path / "statistics")
    chain, stages = Chain(build_stages), build_stages()
    chain.evaluate_model()
    save_file({"gain": torch.tensor(5.0)}, path)
    assert_loss_matches_pytorch(chain.train_steps(range(10)), stages)


KEPT_CACHE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 359: a reused model keeps this cache")


@pytest.mark.parametrize(
    ("location", "change_file"),
    [
        ("closure", lambda path: os.utime(path, (0, 0))),
        ("attribute", Path.unlink),
        ("item", Path.unlink),
        pytest.param("closure", Path.unlink, marks=KEPT_CACHE),
        pytest.param("object", Path.unlink, marks=KEPT_CACHE),
    ],
)
def test_evaluation_after_a_change_of_a_file_uses_no_list_of_earlier_weights(tmp_path, location, change_file):
    def build_stages():
        gain, kernels = torch.load(path), []

        def apply_cached_kernel(layer, values):
            kernel = layer.linear.weight.tanh()
            kernels.extend([] if layer.training or kernels else [kernel])
            return gain * values @ (kernel if layer.training else kernels[0])

        layer = Layer(apply_cached_kernel)
        caches = {"attribute": kernels, "item": {"": kernels}, "object": SimpleNamespace(items=kernels)}
        layer.cache = caches.get(location)
        return [layer]

    torch.save(torch.tensor(1.0), path := tmp_path / "gain.pt")
    chain, stages = Chain(build_stages), build_stages()
    chain.evaluate_model()
    change_file(path)
    assert_loss_matches_pytorch(chain.train_steps(range(10)), stages)


def test_a_cache_that_models_share_does_not_make_an_evaluation_reuse_its_model():
    shared_masks = {}

    def build_stages():
        kernels = {}

        def apply_cached_kernel(layer, values):
            kernel = layer.linear.weight.tanh() * shared_masks.setdefault(layer.training, torch.ones(1))
            return values @ (kernel if layer.training else torch.tensor(kernels.setdefault("", kernel.tolist())))

        return [Layer(apply_cached_kernel)]

    chain = Chain(build_stages)
    shared_masks.clear()
    chain.evaluate_model()
    assert_loss_matches_pytorch(chain.train_steps(range(10)), build_stages())
