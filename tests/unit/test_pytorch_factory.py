"""What a factory may return, and what is refused before any worker starts."""

import weakref
from collections import OrderedDict

import numpy as np
import pytest
import torch
from safetensors.torch import save_file, save_model
from torch import nn

from kinetic.backends.models import select_evaluation_device
from kinetic.backends.pytorch.model import PytorchModel
from kinetic.errors import ConfigError, DeviceError
from kinetic.learning.settings import ModelSettings, PredictorSettings, TrainingSettings
from kinetic.pytorch import Pipeline, split_sequential
from tests.pytorch_support import (
    CLASS_COUNT,
    FEATURE_COUNT,
    Chain,
    SampleDataset,
    convert_to_tensors,
    create_model,
    select_parameters,
)


class Function(nn.Module):
    def __init__(self, function):
        super().__init__()
        self.function = function

    def forward(self, *tensors):
        return self.function(*tensors)


def build_stages():
    return [nn.Linear(6, 8), nn.Linear(8, 4)]


def build_named_model(feature_count, class_count, width=8):
    activation = nn.ReLU()
    return nn.Sequential(
        OrderedDict(
            input=nn.Linear(feature_count, width),
            first=activation,
            hidden=nn.Linear(width, width),
            norm=nn.BatchNorm1d(width),
            second=activation,
            output=nn.Linear(width, class_count),
        )
    )


@pytest.mark.parametrize("stage_count", range(1, 7))
def test_sequential_is_split_and_keeps_its_names(stage_count):
    chain = Chain(build_named_model, model={"stages": stage_count, "arguments": {"width": 5}}).train_steps(range(3))
    assert chain.model.stage_count == stage_count
    reference = build_named_model(6, 4, 5).eval()
    reference.load_state_dict(convert_to_tensors(chain.get_parameters()))
    batch = chain.dataset.read_microbatches(range(4))
    expected = nn.functional.cross_entropy(reference(torch.tensor(batch.features)), torch.tensor(batch.labels).long())
    assert chain.model.evaluate(chain.get_parameters(), [batch])["loss"] == pytest.approx(expected.item())


def test_splitter_minimizes_the_largest_stage_and_keeps_activations_with_their_layer():
    sizes = [10, 0, 1, 0, 4, 0, 5, 0, 9]
    model = nn.Sequential(*(nn.Linear(size, 1, bias=False) if size else nn.ReLU() for size in sizes))
    stages = split_sequential(model, 3)
    assert [list(stage._modules) for stage in stages] == [["0", "1"], ["2", "3", "4", "5", "6", "7"], ["8"]]


@pytest.mark.parametrize("stages", [0, 7, [0], [3, 2], [2, 2], [6]])
def test_splitter_refuses_impossible_splits(stages):
    with pytest.raises(ConfigError, match="split"):
        split_sequential(build_named_model(6, 4), stages)


def test_stages_of_any_model_are_saved_under_its_names():
    def build_pipeline(stage_count):
        model = nn.ModuleDict({"encoder": nn.Linear(6, 8), "decoder": nn.Linear(8, 4)})
        return Pipeline([nn.Sequential(model["encoder"], nn.ReLU()), model["decoder"]][:stage_count], model=model)

    names = Chain(build_pipeline, model={"stages": 2}).get_parameters().keys()
    assert names == {"encoder.weight", "encoder.bias", "decoder.weight", "decoder.bias"}


def test_initial_weights_depend_only_on_the_seed():
    first, same, other = (Chain(build_stages, seed=seed).get_parameters()["1.weight"] for seed in (1, 1, 2))
    assert np.array_equal(first, same) and not np.array_equal(first, other)


def build_tied(share):
    first, second = nn.Linear(6, 6), nn.Linear(6, 6)
    second.weight = share(first.weight)
    return [first, second]


def build_shared_norm():
    norm = nn.BatchNorm1d(6, affine=False)
    return [norm, nn.Linear(6, 6), norm]


def build_with_foreign_optimizer():
    stages = build_stages()
    return Pipeline(stages, create_optimizer=lambda _, rate: torch.optim.SGD(stages[0].parameters(), rate))


def build_with_shared_head():
    stages = build_stages()
    return Pipeline(stages, create_head=lambda _: stages[1])


def build_with_unused_layer():
    stages = build_stages()
    return Pipeline(stages, model=nn.Sequential(*stages, nn.Linear(1, 1)))


class ResidualSequential(nn.Sequential):
    def forward(self, values):
        return values + super().forward(values)


class SelfModifyingLinear(nn.Linear):
    def forward(self, values):
        self.bias.data.fill_(1)
        return super().forward(values)


class AnnealedLinear(nn.Linear):
    temperature = 1.0

    def forward(self, values):
        self.temperature *= 0.9
        return super().forward(values) / self.temperature


def build_with_hook(register_hook):
    model = nn.Sequential(*build_stages())
    register_hook(model)
    return split_sequential(model, 2)


def build_with_groups_by_identity():
    stages = build_stages()

    def create_optimizer(parameters, learning_rate):
        encoder = set(stages[0].parameters())
        slow, fast = ([item for item in parameters.values() if (item in encoder) == flag] for flag in (True, False))
        return torch.optim.SGD([{"params": slow, "lr": learning_rate / 10}, {"params": fast}], learning_rate)

    return Pipeline(stages, create_optimizer=create_optimizer)


def test_a_gradient_hook_that_masks_a_parameter_takes_effect():
    mask = torch.arange(4) % 2
    chain = Chain(lambda: build_with_hook(lambda model: model[1].bias.register_hook(lambda values: values * mask)))
    initial = chain.get_parameters()["1.bias"]
    np.testing.assert_array_equal(chain.train_steps(range(2)).get_parameters()["1.bias"] != initial, mask)


INVALID_FRAME_MODELS = [
    (lambda: [nn.Linear(6, 6), AnnealedLinear(6, 4)], "stage 1 or the loss depends on state that is not saved"),
    (lambda: build_with_hook(lambda model: model.register_forward_hook(print)), "hooks of an nn.Sequential"),
    (lambda: build_with_hook(lambda model: model[0].bias.register_hook(torch.tanh)), "'0.bias' has a gradient hook"),
    (lambda: build_with_hook(lambda model: model[0].bias.register_post_accumulate_grad_hook(id)), "would never run"),
    (build_with_groups_by_identity, "select by name"),
    (lambda: [SelfModifyingLinear(6, 4)], "stage 0.*modified parameter 'bias'"),
    (lambda: build_tied(lambda weight: nn.Parameter(weight.t())), r"stages 0 and 1 share '0.weight' and '1.weight'"),
    (lambda: [nn.Sequential(*build_tied(nn.Parameter))], "'0.0.weight' and '0.1.weight' share memory"),
    (build_shared_norm, "stages 0 and 2 share '0.running_mean' and '2.running_mean'"),
    (lambda: 1 / 0, r"(?s)ZeroDivisionError.*test_pytorch_factory.py"),
    (lambda: None, "must return .* got NoneType"),
    (lambda: [], "non-empty"),
    (lambda: nn.Linear(6, 4), "must return .* got Linear"),
    (lambda: [nn.Linear(6, 4), torch.relu], "must return"),
    (lambda depth: [], "model.arguments .*depth"),
    (lambda: nn.Sequential(*build_stages()), "set model.stages"),
    (lambda: split_sequential(ResidualSequential(*build_stages()), 2), "usual forward"),
    (lambda: [nn.Linear(5, 4)], r"stage 0, called with float32 \(16, 6\)"),
    (lambda: [nn.Linear(6, 8), nn.Linear(7, 4)], r"stage 1, called with float32 \(16, 8\)"),
    (lambda: [nn.Linear(6, 3)], r"needs outputs of shape \(frames, 4\)"),
    (lambda: [nn.Linear(6, 4), Function(lambda values: {"logits": values})], r"stage 1.*got \(dict\)"),
    (lambda: [nn.Linear(6, 4), Function(lambda values: values.exp().add_(1))], "stage 1.*inplace operation"),
    (lambda: [nn.Linear(6, 4).double()], "'0.weight' has dtype torch.float64"),
    (lambda: [nn.LazyLinear(4)], "'0.weight' belongs to a lazy module"),
    (lambda: [nn.Linear(6, 4).requires_grad_(False)], "without trainable parameters"),
    (lambda: Pipeline(build_stages(), model=nn.Linear(1, 1)), "'weight' of stage 0 is not in the state_dict"),
    (build_with_unused_layer, "in no stage: 2.weight, 2.bias"),
    (lambda: Pipeline(build_stages(), loss="ctc"), "labels are for 'cross_entropy'"),
    (lambda: Pipeline(build_stages(), loss=nn.CTCLoss()), "time-major"),
    (lambda: Pipeline(build_stages(), loss="hinge"), "one of"),
    (lambda: Pipeline(build_stages(), loss=nn.CrossEntropyLoss(reduction="none")), "scalar"),
    (lambda: Pipeline(build_stages(), loss=nn.CrossEntropyLoss(reduction="sum")), "mean"),
    (lambda: Pipeline(build_stages(), loss=lambda outputs, _: outputs.detach().mean()), "no gradient"),
    (build_with_foreign_optimizer, "parameters that are passed in"),
    (build_with_shared_head, "head shares '1.weight'"),
    (lambda: Pipeline(build_stages(), create_head=lambda _: nn.Linear(3, 4)), "predictor of stage 0"),
]


@pytest.mark.parametrize(("factory", "message"), INVALID_FRAME_MODELS)
def test_invalid_model_is_refused_with_its_cause(factory, message):
    with pytest.raises(ConfigError, match=message):
        create_model(factory)


@pytest.mark.parametrize(
    ("kind", "function", "message"),
    [
        ("transcripts", lambda values, lengths: values[:, ::2], "return the new lengths"),
        ("transcripts", lambda values, lengths: (values[:, ::2], lengths), "lengths reach"),
        ("transcripts", lambda values, lengths: (values[:, ::16], (lengths + 15) // 16), "fewer output frames"),
        ("clips", lambda values, lengths: (values[:, ::2], lengths // 2), "one output for each"),
        ("clips", lambda values: values, "pass_lengths=False"),
    ],
)
def test_invalid_sequence_model_is_refused_with_its_cause(kind, function, message):
    with pytest.raises(ConfigError, match=message):
        create_model(lambda: [Function(function), FirstTensorLinear(6, 4)], kind)


class FirstTensorLinear(nn.Linear):
    def forward(self, values, *others):
        return super().forward(values), *others


@pytest.mark.parametrize("create_head", [None, lambda _: ChannelFirstOutput(6, 4)])
def test_a_channel_first_boundary_fits_the_built_in_head_and_reaches_a_custom_head_unchanged(create_head):
    def build_pipeline():
        transpose = Function(lambda values, lengths: (values.transpose(1, 2), lengths))
        return Pipeline([transpose, ChannelFirstOutput(6, 4)], create_head=create_head)

    chain = Chain(build_pipeline, "transcripts")
    assert chain.evaluate_model()["loss"] > chain.train_steps(range(10)).evaluate_model()["loss"]


class ChannelFirstOutput(nn.Linear):
    def forward(self, values, lengths):
        return super().forward(values.transpose(1, 2))


def test_regression_outputs_are_never_broadcast():
    with pytest.raises(ConfigError, match=r"needs outputs of shape \(frames, 4\)"):
        create_model(lambda: [nn.Linear(6, 1)], "regression")


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"stages": 3}, "model.stages is 3, but .* returned 2 stages"),
        ({"arguments": {"depth": 2}}, "depth"),
        ({"device": "gpu"}, "model.device must be"),
        ({"device": "cuda:999"}, "CUDA devices"),
        ({"initial_weights": "absent.safetensors"}, "absent.safetensors"),
    ],
)
def test_invalid_setting_is_refused_with_its_cause(settings, message):
    with pytest.raises(ConfigError, match=message):
        create_model(build_stages, model=settings)


@pytest.mark.parametrize(
    ("name", "message"),
    [
        ("models.py", "must have the form"),
        ("./models.py:build", "must have the form"),
        ("kinetic_absent_package:build", "No module named"),
        ("math:absent", "no attribute 'absent'"),
        ("math:pi", "not callable"),
    ],
)
def test_invalid_factory_name_is_refused(name, message):
    with pytest.raises(ConfigError, match=message):
        PytorchModel(ModelSettings(factory=name), TrainingSettings(), PredictorSettings(), SampleDataset())


def test_initial_weights_load_from_half_precision_and_from_one_name_of_a_tie(tmp_path):
    def build_model():
        return nn.Sequential(nn.Sequential(*build_tied(lambda weight: weight)), nn.BatchNorm1d(6))

    source, path = build_model().to(torch.bfloat16), str(tmp_path / "model.safetensors")
    source[1].running_mean.fill_(3)
    save_model(source, path)
    parameters = Chain(build_model, model={"stages": 2, "initial_weights": path}).get_parameters()
    for name, expected in source.state_dict().items():
        np.testing.assert_array_equal(parameters[name], expected.float())


def test_initial_weights_of_another_model_are_refused_by_name(tmp_path):
    path = str(tmp_path / "model.safetensors")
    save_file({"0.weight": torch.zeros(2, 2), "0.bias": torch.full((8,), torch.nan), "extra": torch.zeros(1)}, path)
    message = r"missing: 1.weight, 1.bias; unexpected: extra; wrong shape: 0.weight is \(2, 2\).*NaN: 0.bias"
    with pytest.raises(ConfigError, match=message):
        create_model(build_stages, model={"initial_weights": path})


@pytest.mark.parametrize(("device", "expected"), [("cuda", "cuda"), ("cuda:1", "cuda:1"), ("cuda:2", "cpu")])
def test_evaluation_uses_the_device_of_the_job_if_this_machine_has_it(device, expected, monkeypatch):
    monkeypatch.setattr(torch.cuda, "device_count", lambda: 2)
    assert select_evaluation_device(ModelSettings(factory="model:build", device=device)) == expected


@pytest.mark.parametrize(
    ("message", "expected_type"),
    [
        ("CUDA error: uncorrectable ECC error encountered", DeviceError),
        ("CUDA error: device-side assert triggered", RuntimeError),
        ("CUDA error: no kernel image is available for execution on the device", RuntimeError),
        ("CUDA error: out of memory", MemoryError),
        ("cuDNN error: CUDNN_STATUS_ALLOC_FAILED", MemoryError),
    ],
)
def test_only_a_hardware_fault_becomes_a_device_error(message, expected_type):
    errors = []

    def raise_pending_error(values):
        if errors:
            raise errors[0]
        return values

    chain = Chain(lambda: [nn.Linear(6, 4), Function(raise_pending_error)])
    errors.append(RuntimeError(message))
    with pytest.raises(expected_type, match=message):
        chain.run_forward(0)


@pytest.mark.parametrize("is_standby", [False, True])
def test_follower_releases_its_initial_weights_and_can_still_lead_from_them(is_standby):
    def build_model():
        return Pipeline([nn.Linear(FEATURE_COUNT, CLASS_COUNT)])

    leader, model = Chain(build_model), create_model(build_model)
    expected, follower = leader.get_parameters(), model.create_stage(0)
    initial_weights = weakref.ref(model._definitions[0].initial_weights)
    if is_standby:
        model.release_initial_weights(0)
    for step in range(0 if is_standby else 2):
        weights = follower.load_weights(leader.train_steps([step]).leaders[0].dump_weights())
        follower.forward(weights, range(1), b"", accumulate=False, is_backlogged=False)
    assert initial_weights() is None
    np.testing.assert_equal(select_parameters(model.create_optimizer(0, None).dump_state()), expected)
