"""A constant term of the user's loss does not change the lead limit (bug 1064)."""

import pytest
from torch import nn
from torch.nn.functional import cross_entropy, l1_loss, mse_loss

from kinetic.learning.lead import LeadController
from kinetic.pytorch import Pipeline
from tests.learning_support import train_chain
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, create_model


def create_model_with_constant(function, constant, kind="classes"):
    def build_pipeline():
        stages = [nn.Linear(FEATURE_COUNT, 8), nn.Linear(8, CLASS_COUNT)]
        return Pipeline(stages, loss=lambda *arguments: function(*arguments) + constant)

    return create_model(build_pipeline, kind)


OPEN_BUG = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1064: a small floor is not measured")


@pytest.mark.parametrize("added_constant", [100, pytest.param(0.1, marks=OPEN_BUG)])
def test_constant_in_the_loss_does_not_change_the_lead_limit(added_constant):
    models = (create_model_with_constant(cross_entropy, constant) for constant in (0, added_constant))
    expected, actual = (
        train_chain(model, 200, 2, total_steps=10_000).optimizers[0].get_lead_limit().steps for model in models
    )
    assert actual == expected


@pytest.mark.parametrize("constant", [-3, 0, 3, 100])
@pytest.mark.parametrize(
    ("function", "kind"), [(cross_entropy, "classes"), (mse_loss, "regression"), (l1_loss, "regression")]
)
def test_floor_is_the_positive_constant_of_the_loss(function, kind, constant):
    floor = create_model_with_constant(function, constant, kind).profile.chain["loss_floor"]
    assert floor == pytest.approx(max(0, constant), abs=1e-3)


def test_floor_above_the_loss_is_ignored():
    controllers = [LeadController(2, loss_floor) for loss_floor in (0.0, 3.0)]
    for controller in controllers:
        controller.observe_gradient(0.01, 2.0, 1, 1)
    assert controllers[0].tolerated_steps == controllers[1].tolerated_steps


@OPEN_BUG
def test_label_smoothing_has_the_same_floor_in_a_module_and_in_a_function():
    loss = nn.CrossEntropyLoss(label_smoothing=0.1)
    module_model = create_model(lambda: Pipeline([nn.Linear(FEATURE_COUNT, CLASS_COUNT)], loss=loss))
    expected = create_model_with_constant(loss, 0).profile.chain["loss_floor"]
    assert module_model.profile.chain["loss_floor"] == pytest.approx(expected, abs=1e-3)
