"""A restarted worker refuses a scheduler or a step hook whose effects differ from the job's (bug 345)."""

import pytest
from torch import nn, optim
from torch.optim import lr_scheduler

from kinetic.backends.probe_record import ModelChangedError
from kinetic.pytorch import Pipeline
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, create_model
from tests.unit.test_pytorch_recipes import reopen_model


class DecayScheduler(lr_scheduler.LRScheduler):
    def __init__(self, optimizer, value):
        self.half_life, self.created_at = 10 * value, CLOCK["seconds"]
        super().__init__(optimizer)

    def get_lr(self):
        return [rate * 0.5 ** (self.last_epoch / self.half_life) for rate in self.base_lrs]


CLOCK = {"seconds": 0.0}
SCHEDULERS = {
    "subclass": DecayScheduler,
    "factor": lambda optimizer, value: lr_scheduler.MultiStepLR(optimizer, [20], value / 10),
    "milestone": lambda optimizer, value: lr_scheduler.MultiStepLR(optimizer, [20 + value]),
    "function": lambda optimizer, value: lr_scheduler.LambdaLR(optimizer, lambda step: 1 / (1 + value * step)),
    "nested": lambda optimizer, value: lr_scheduler.SequentialLR(
        optimizer, [lr_scheduler.LinearLR(optimizer), lr_scheduler.CosineAnnealingLR(optimizer, 100 * value)], [5]
    ),
    "phases": lambda optimizer, value: lr_scheduler.OneCycleLR(optimizer, 0.1, 1000, pct_start=value / 10),
}


@pytest.mark.parametrize("name", SCHEDULERS)
def test_restarted_worker_refuses_an_edited_scheduler(name):
    def build_pipeline():
        return Pipeline(
            [nn.Linear(FEATURE_COUNT, CLASS_COUNT)],
            create_scheduler=lambda optimizer, _: SCHEDULERS[name](optimizer, settings["value"]),
        )

    settings = {"value": 1}
    model = create_model(build_pipeline)
    CLOCK["seconds"] += 3600
    reopen_model(model, model.profile, is_validated=True).create_optimizer(0, None)
    settings["value"] = 2
    with pytest.raises(ModelChangedError, match="has another learning-rate schedule"):
        reopen_model(model, model.profile, is_validated=True).create_optimizer(0, None)
    resumed = reopen_model(model, model.profile, is_validated=False)
    reopen_model(model, resumed.profile, is_validated=True).create_optimizer(0, None)


def create_hooked_model(settings, optimizer_type, apply_hook):
    def build_pipeline():
        def create_optimizer(parameters, learning_rate):
            optimizer = optimizer_type(parameters.values(), learning_rate)
            optimizer.register_step_pre_hook(lambda *_: apply_hook(list(parameters.values()), values))
            return optimizer

        values = dict(settings)
        return Pipeline([nn.Linear(FEATURE_COUNT, CLASS_COUNT)], create_optimizer=create_optimizer)

    return create_model(build_pipeline)


HOOKS = {
    "value": lambda parameters, values: nn.utils.clip_grad_value_(parameters, values["limit"]),
    "norm": lambda parameters, values: nn.utils.clip_grad_norm_(parameters, values["limit"]) and None,
    "weights": lambda parameters, values: parameters[0].data.clamp_(max=values["limit"]).sum() and None,
}


@pytest.mark.parametrize("optimizer_type", [optim.SGD, optim.AdamW])
@pytest.mark.parametrize("name", HOOKS)
def test_restarted_worker_refuses_an_edited_hook(name, optimizer_type):
    model = create_hooked_model(settings := {"limit": 0.01, "process_id": 1}, optimizer_type, HOOKS[name])
    settings["process_id"] = 2
    reopen_model(model, model.profile, is_validated=True).create_optimizer(0, None)
    settings["limit"] = 0.9
    with pytest.raises(ModelChangedError, match="has a step hook with other effects"):
        reopen_model(model, model.profile, is_validated=True).create_optimizer(0, None)
    resumed = reopen_model(model, model.profile, is_validated=False)
    reopen_model(model, resumed.profile, is_validated=True).create_optimizer(0, None)


def test_new_leader_with_unchanged_values_calls_no_hook():
    calls = {"count": 0}
    model = create_hooked_model({"limit": 0.01}, optim.SGD, lambda *_: calls.update(count=calls["count"] + 1))
    calls["count"] = 100
    reopen_model(model, model.profile, is_validated=True).create_optimizer(0, None)
    assert calls["count"] == 100
