"""Saved and exchanged state is matched by name and shape, and a change that cannot be matched is refused at start."""

import msgspec
import numpy as np
import pytest
import torch
from torch import nn

from kinetic.config import JobConfig
from kinetic.errors import ConfigError, DataError
from kinetic.job.record import decode_job
from kinetic.job.registration import resolve_job
from kinetic.pytorch import Pipeline
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain
from tests.unit.test_pytorch_recipes import reopen_model

OPTIONS = {}


class Branches(nn.ModuleDict):
    def __init__(self, names, input_width, output_width):
        layers = {name: nn.Linear(input_width, output_width) for name in sorted(names)}
        super().__init__([(name, layers[name]) for name in names])

    def forward(self, values):
        return sum(self[name](values) / 4**index for index, name in enumerate(sorted(self)))


def create_adam(parameters, learning_rate):
    return torch.optim.Adam(parameters.values(), learning_rate)


def build_pipeline(feature_count=FEATURE_COUNT, class_count=CLASS_COUNT):
    names, width = OPTIONS.get("names", "ab"), OPTIONS.get("width", 8)
    model = nn.Sequential(Branches(names, feature_count, width), Branches(names, width, class_count))
    if OPTIONS.get("has_buffer"):
        model[0].register_buffer("offset", torch.zeros(1))
    if OPTIONS.get("is_tied"):
        model[0]["b"].weight = model[0]["a"].weight
    for name, parameter in model.named_parameters():
        parameter.requires_grad_(not name.startswith(OPTIONS.get("frozen", ())))
    return Pipeline(
        list(model),
        create_head=lambda _: Branches(OPTIONS.get("head_names", names), width, class_count),
        create_optimizer=OPTIONS.get("create_optimizer"),
        average_decay=OPTIONS.get("average_decay"),
    )


@pytest.fixture(autouse=True)
def reset_options():
    OPTIONS.clear()


def resolve_test_job(stored=None):
    config = msgspec.convert({"model": {"factory": f"{__name__}:build_pipeline"}}, JobConfig)
    return decode_job(msgspec.json.encode(resolve_job(config, [], stored, None)))


def assert_same_parameters(actual, expected):
    for name, values in expected.get_parameters().items():
        np.testing.assert_allclose(actual.get_parameters()[name], values, atol=1e-5, err_msg=name)


@pytest.mark.parametrize("is_tied", [False, True])
def test_a_replica_may_register_its_parameters_in_another_order_than_its_leader(is_tied):
    OPTIONS.update(is_tied=is_tied)
    expected, chain = Chain(build_pipeline).train_steps(range(5)), Chain(build_pipeline)
    OPTIONS.update(names="ba")
    model = reopen_model(chain.model, chain.model.profile, is_validated=True)
    chain.stages = [model.create_stage(stage) for stage in range(2)]
    chain.publish_weights()
    np.testing.assert_equal(chain.train_steps(range(5)).dump_states(), expected.dump_states())


@pytest.mark.parametrize("change", [{"names": "ac"}, {"frozen": "0.b"}])
def test_a_worker_refuses_a_factory_that_has_changed_since_the_start(change):
    model = Chain(build_pipeline).model
    OPTIONS.update(change)
    with pytest.raises(ConfigError, match=r"stage 0 .*'0\.b\.weight'"):
        reopen_model(model, model.profile, is_validated=True).create_stage(0)


@pytest.mark.parametrize("average_decay", [None, 0.9])
def test_saved_moments_and_trained_weights_follow_their_names(average_decay):
    OPTIONS.update(average_decay=average_decay)
    original = Chain(build_pipeline, rule="backprop").train_steps(range(5))
    OPTIONS.update(names="ba")
    restored = Chain(build_pipeline, rule="backprop", states=original.dump_states())
    assert_same_parameters(restored.train_steps(range(5, 9)), original.train_steps(range(5, 9)))


@pytest.mark.parametrize("frozen", [("0.a", "1.a"), ("0.",)])
@pytest.mark.parametrize("create_optimizer", [None, create_adam])
def test_freezing_keeps_the_state_and_the_average_of_the_other_parameters(create_optimizer, frozen):
    OPTIONS.update(create_optimizer=create_optimizer, average_decay=0.9)
    original = Chain(build_pipeline, rule="backprop").train_steps(range(5))
    OPTIONS.update(frozen=frozen)
    actual = Chain(build_pipeline, rule="backprop", states=original.dump_states()).train_steps([5]).get_parameters()
    for name, expected in original.train_steps([5]).get_parameters().items():
        assert np.allclose(actual[name], expected, atol=1e-6) != name.startswith(frozen), name


@pytest.mark.parametrize("frozen", [("0.a", "1.a"), ("0.",)])
@pytest.mark.parametrize("create_optimizer", [None, create_adam])
def test_parameters_may_be_frozen_and_unfrozen_under_the_synthetic_rule(create_optimizer, frozen):
    OPTIONS.update(create_optimizer=create_optimizer)
    chain = Chain(build_pipeline).train_steps(range(5))
    for step, prefixes in ((5, frozen), (10, ())):
        OPTIONS.update(frozen=prefixes)
        before = chain.get_parameters()
        chain = Chain(build_pipeline, states=chain.dump_states())
        np.testing.assert_equal(chain.get_parameters(), before)
        after = chain.train_steps(range(step, step + 5)).get_parameters()
        assert all(np.array_equal(before[name], after[name]) == name.startswith(prefixes) for name in before)


def test_a_leader_discards_no_saved_weights():
    OPTIONS.update(create_optimizer=create_adam)
    states = Chain(build_pipeline, rule="backprop").train_steps([0]).dump_states()
    OPTIONS.update(names="a")
    with pytest.raises(DataError, match=r"'0\.b\.weight'"):
        Chain(build_pipeline, rule="backprop", states=states)


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ({"names": "a"}, r"no longer has the tensor '0\.b\.weight'"),
        ({"names": "ac"}, r"new tensor '0\.c\.weight'"),
        ({"head_names": "a"}, r"no longer has the tensor 'predictor/b\.weight'"),
        ({"width": 9}, r"\(9, 64\) instead of float32 \(8, 64\)"),
        ({"has_buffer": True}, r"new tensor '0\.offset'"),
        ({"is_tied": True}, r"tied or untied '0\.b\.weight'"),
        ({"create_optimizer": create_adam}, "optimizer Adam instead of"),
    ],
)
def test_a_resume_refuses_a_model_that_does_not_fit_the_saved_state(change, message):
    stored = resolve_test_job()
    OPTIONS.update(change)
    with pytest.raises(ConfigError, match=f"cannot resume the run: .*{message}.*Nothing was changed"):
        resolve_test_job(stored)


def test_a_resume_accepts_reordered_and_frozen_parameters():
    stored = resolve_test_job()
    OPTIONS.update(names="ba", frozen="0.a")
    assert resolve_test_job(stored).run_id == stored.run_id


def test_a_job_record_without_signatures_is_compared_by_its_parameter_counts():
    fields = msgspec.to_builtins(resolve_test_job())
    for name in ("signatures", "has_verified_signatures"):
        fields["model_profile"].pop(name, None)
    stored = decode_job(msgspec.json.encode(fields))
    OPTIONS.update(names="a")
    with pytest.raises(ConfigError, match="trainable parameters instead of"):
        resolve_test_job(stored)
    OPTIONS.update(names="ac")  # only the workers can refuse this, and the user must be able to undo it
    renamed = resolve_test_job(stored)
    OPTIONS.clear()
    assert resolve_test_job(renamed).run_id == stored.run_id


@pytest.mark.parametrize("names", ["abd", "cba"])
def test_a_reverted_edit_does_not_reorder_the_vectors_of_an_earlier_release(names):
    OPTIONS.update(names="abc")
    fields = msgspec.to_builtins(expected := resolve_test_job())
    for name in ("signatures", "has_verified_signatures"):
        del fields["model_profile"][name]
    OPTIONS.update(names=names)
    edited = resolve_test_job(decode_job(msgspec.json.encode(fields)))
    OPTIONS.update(names="abc")
    assert resolve_test_job(edited).model_profile.signatures == expected.model_profile.signatures
