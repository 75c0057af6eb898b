"""The user's optimizers and schedulers, against plain PyTorch."""

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional
from torch.optim import lr_scheduler, swa_utils

from kinetic.errors import ConfigError
from kinetic.pytorch import Pipeline
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain, convert_to_tensors, create_model

STEP_COUNT = 125  # 1,000 microbatches, 8 a step


class SometimesUnused(nn.Module):
    def __init__(self):
        super().__init__()
        self.used, self.skipped, self.unused = (nn.Linear(FEATURE_COUNT, CLASS_COUNT) for _ in range(3))
        self.used.bias.own_rate = 0.5

    def forward(self, features):
        return self.used(features) + (self.skipped(features) if features.sum() > 0 else 0)


class ScheduleFreeSgd(torch.optim.SGD):
    def eval(self):
        """Such an optimizer swaps in the weights for evaluation."""


def create_adamw(parameters, learning_rate, **options):
    return torch.optim.AdamW(parameters.values(), learning_rate, **options)


def create_sequential_scheduler(optimizer, step_count):
    schedulers = [lr_scheduler.LinearLR(optimizer, 0.1, total_iters=3), lr_scheduler.CosineAnnealingLR(optimizer, 9)]
    return lr_scheduler.SequentialLR(optimizer, schedulers, [3])


SCHEDULERS = {
    "step": lambda optimizer, step_count: lr_scheduler.StepLR(optimizer, 2, 0.5),
    "lambda": lambda optimizer, step_count: lr_scheduler.LambdaLR(optimizer, lambda step: 1 / (1 + step)),
    "cycle": lambda optimizer, step_count: lr_scheduler.OneCycleLR(optimizer, 0.05, step_count, pct_start=0.04),
    "sequential": create_sequential_scheduler,
}


def create_chain(states=None, **options):
    settings = {"states": states, "step_count": STEP_COUNT, "rule": "backprop", "clip_ratio": 1e6}
    return Chain(lambda: Pipeline([SometimesUnused()], **options), **settings)


def assert_matches_reference(chain, initial, create_optimizer, create_scheduler=None, average_decay=None):
    model = nn.Sequential(SometimesUnused())
    model.load_state_dict(convert_to_tensors(initial))
    optimizers = create_optimizer(dict(model.named_parameters()), 0.01)
    optimizers = optimizers if isinstance(optimizers, list) else [optimizers]
    schedulers = [create_scheduler(optimizer, STEP_COUNT) for optimizer in optimizers if create_scheduler]
    average = swa_utils.AveragedModel(model, multi_avg_fn=swa_utils.get_ema_multi_avg_fn(average_decay or 0.0))
    for step in range(10):
        batch = chain.dataset.read_microbatches(range(step, step + 1))
        model.zero_grad()
        functional.cross_entropy(model(torch.tensor(batch.features)), torch.tensor(batch.labels).long()).backward()
        for item in optimizers + schedulers:
            item.step()
        average.update_parameters(model)
    for name, expected in average.module.state_dict().items():
        np.testing.assert_allclose(chain.get_parameters()[name], expected, atol=1e-5, err_msg=name)


@pytest.mark.parametrize("style", ["field", "attached", "returned"])
@pytest.mark.parametrize("name", SCHEDULERS)
def test_scheduler_matches_pytorch_across_a_resume(name, style):
    def attach_scheduler(parameters, learning_rate, step_count):
        optimizer = create_adamw(parameters, learning_rate)
        scheduler = SCHEDULERS[name](optimizer, step_count)
        return (optimizer, scheduler) if style == "returned" else optimizer

    options = {"create_optimizer": attach_scheduler}
    if style == "field":
        options = {"create_optimizer": create_adamw, "create_scheduler": SCHEDULERS[name]}
    chain = create_chain(**options)
    initial = chain.get_parameters()
    resumed = create_chain(chain.train_steps(range(5)).dump_states(), **options).train_steps(range(5, 10))
    assert_matches_reference(resumed, initial, create_adamw, SCHEDULERS[name])


@pytest.mark.parametrize("create_scheduler", [None, SCHEDULERS["step"]])
def test_default_optimizer_leaves_parameters_without_a_gradient_as_pytorch_does(create_scheduler):
    def create_reference(parameters, learning_rate):
        groups = [{"params": [value], "weight_decay": 0.1 * (value.ndim > 1)} for value in parameters.values()]
        return torch.optim.AdamW(groups, learning_rate)

    chain = create_chain(create_scheduler=create_scheduler)
    initial = chain.get_parameters()
    assert_matches_reference(chain.train_steps(range(10)), initial, create_reference, create_scheduler)


@pytest.mark.parametrize("create_optimizer", [None, create_adamw])
def test_unused_parameters_are_not_decayed_under_the_synthetic_rule(create_optimizer):
    chain = Chain(lambda: Pipeline([SometimesUnused(), nn.Linear(4, 4)], create_optimizer=create_optimizer))
    initial, final = chain.get_parameters(), chain.train_steps(range(20), delay=2).get_parameters()
    assert all(np.array_equal(initial[name], final[name]) == ("unused" in name) for name in initial)


def test_stage_without_trust_steps_a_parameter_only_with_its_true_gradient():
    def build_pipeline():
        torch.manual_seed(0)  # fixed weights count as pretrained
        return Pipeline([SometimesUnused(), nn.Linear(4, 4).apply(mask_outputs)], create_optimizer=create_adamw)

    def mask_outputs(layer):
        layer.register_forward_hook(lambda _, __, outputs: outputs * torch.tensor([1, 0, 0, 0]))

    chain = Chain(build_pipeline).train_steps(range(300))
    for step in range(300, 340):
        before = chain.get_parameters()["0.skipped.weight"]
        is_stepped = not np.array_equal(before, chain.train_steps([step]).get_parameters()["0.skipped.weight"])
        assert chain.leaders[0].get_metrics()["trust"] == 0
        assert is_stepped == (chain.dataset.read_microbatches(range(step, step + 1)).features.sum() > 0)


def test_resume_uses_new_hyperparameters_and_groups_with_the_saved_moments():
    def create_reversed(parameters, learning_rate, **options):
        return torch.optim.AdamW(
            [{"params": [value]} for value in reversed(parameters.values())], learning_rate, **options
        )

    original = create_chain(create_optimizer=create_adamw).train_steps(range(5))
    states, saved = original.dump_states(), original.get_parameters()
    expected = original.train_steps([5]).get_parameters()["0.used.weight"]
    regrouped = create_chain(states, create_optimizer=create_reversed).train_steps([5])
    np.testing.assert_array_equal(regrouped.get_parameters()["0.used.weight"], expected)
    decayed = create_chain(states, create_optimizer=lambda *arguments: create_adamw(*arguments, weight_decay=5.01))
    actual = decayed.train_steps([5]).get_parameters()["0.used.weight"]
    np.testing.assert_allclose(actual, expected - 0.05 * saved["0.used.weight"], atol=1e-6)


def test_state_that_an_optimizer_keeps_in_its_groups_survives_a_resume():
    class CountingSgd(torch.optim.SGD):
        def step(self):
            (group,) = self.param_groups
            group["count"] = group.get("count", 0) + 1
            group["lr"] /= group["count"]
            super().step()

    options = {"create_optimizer": lambda parameters, learning_rate: CountingSgd(parameters.values(), learning_rate)}
    options["owns_learning_rate"] = True
    original = create_chain(**options).train_steps(range(3))
    resumed = create_chain(original.dump_states(), **options).train_steps(range(3, 6))
    np.testing.assert_equal(resumed.get_parameters(), original.train_steps(range(3, 6)).get_parameters())


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"create_scheduler": lambda optimizer, _: lr_scheduler.ReduceLROnPlateau(optimizer)}, "ReduceLROnPlateau"),
        ({"create_scheduler": lambda optimizer, _: None}, "LRScheduler, got NoneType"),
        ({"create_optimizer": lambda parameters, rate: torch.optim.SparseAdam(parameters.values())}, "SparseAdam"),
        ({"create_optimizer": lambda parameters, rate: torch.optim.LBFGS(parameters.values())}, "LBFGS"),
        ({"create_optimizer": lambda parameters, rate: ScheduleFreeSgd(parameters.values())}, r"its eval\(\)"),
        ({"average_decay": 1}, "average_decay must be between 0 and 1"),
    ],
)
def test_unsupported_optimizers_and_schedulers_are_refused_at_start(options, message):
    with pytest.raises(ConfigError, match=message):
        create_model(lambda: Pipeline([SometimesUnused()], **options))


def test_clip_norm_limits_the_mean_gradient():
    def create_sgd(parameters, learning_rate):
        return torch.optim.SGD(parameters.values(), 1.0)

    chain = Chain(lambda: Pipeline([SometimesUnused()], create_optimizer=create_sgd), rule="backprop", clip_norm=0.01)
    initial, final = chain.get_parameters(), chain.train_steps([0]).get_parameters()
    assert sum(np.square(final[name] - initial[name]).sum() for name in initial) == pytest.approx(1e-4, rel=1e-2)


def create_muon_and_adamw(parameters, learning_rate):
    matrices, others = ([item for item in parameters.values() if (item.ndim == 2) == flag] for flag in (True, False))
    return [torch.optim.Muon(matrices, learning_rate), torch.optim.AdamW(others, learning_rate)]


class AssigningSgd(torch.optim.SGD):
    def step(self):
        for group in self.param_groups:
            for parameter in (item for item in group["params"] if item.grad is not None):
                parameter.data = parameter.data - group["lr"] * parameter.grad


def create_clamping_optimizer(parameters, learning_rate):
    optimizer = create_adamw(parameters, learning_rate)
    optimizer.register_step_post_hook(lambda *_: [item.data.clamp_(-0.2, 0.2) for item in parameters.values()])
    return optimizer


def create_from_attributes(parameters, learning_rate):
    groups = [{"params": [item], "lr": getattr(item, "own_rate", learning_rate)} for item in parameters.values()]
    return torch.optim.SGD(groups)


@pytest.mark.parametrize(
    "create_optimizer",
    [
        create_muon_and_adamw,
        lambda parameters, learning_rate: AssigningSgd(parameters.values(), learning_rate),
        create_clamping_optimizer,
        create_from_attributes,
    ],
)
def test_optimizers_match_pytorch_across_a_resume(create_optimizer):
    options = {"create_optimizer": create_optimizer, "create_scheduler": SCHEDULERS["step"]}
    chain = create_chain(**options)
    initial = chain.get_parameters()
    resumed = create_chain(chain.train_steps(range(5)).dump_states(), **options).train_steps(range(5, 10))
    assert_matches_reference(resumed, initial, **options)


def test_the_saved_model_is_the_moving_average_of_pytorch_and_training_continues_from_the_trained_weights():
    options = {"create_optimizer": create_adamw, "average_decay": 0.8}
    chain = create_chain(**options)
    initial, states = chain.get_parameters(), chain.train_steps(range(5)).dump_states()
    assert_matches_reference(create_chain(states, **options).train_steps(range(5, 10)), initial, **options)
    unaveraged = create_chain(states, create_optimizer=create_adamw).train_steps(range(5, 10))
    assert_matches_reference(unaveraged, initial, create_adamw)


@pytest.mark.parametrize(
    "use_model", [lambda model: model.used.weight.data.clamp_(-9, 9), lambda model: model.used.weight.grad]
)
def test_a_step_hook_that_uses_the_model_is_refused(use_model):
    def build_pipeline():
        model = SometimesUnused()

        def create_optimizer(parameters, learning_rate):
            optimizer = create_adamw(parameters, learning_rate)
            optimizer.register_step_post_hook(lambda *_: use_model(model))
            return optimizer

        return Pipeline([model], create_optimizer=create_optimizer)

    with pytest.raises(ConfigError, match=r"step hook uses '0\.used\.weight'.*average_decay"):
        create_model(build_pipeline)


def test_a_scheduler_continues_at_the_same_fraction_of_the_job_with_another_step_size():
    def build_pipeline():
        return Pipeline([SometimesUnused()], create_scheduler=lr_scheduler.CosineAnnealingLR)

    states = Chain(build_pipeline, microbatches_per_step=2, step_count=500).train_steps([249]).dump_states()
    restored = Chain(build_pipeline, states=states, microbatches_per_step=4, step_count=500).train_steps([250])
    assert restored.leaders[0]._updater.optimizers[0].param_groups[0]["lr"] == pytest.approx(0.005)


def build_sgd_pipeline():
    return Pipeline([nn.Linear(6, 4)], create_optimizer=lambda parameters, _: torch.optim.SGD(parameters.values(), 0.2))


def test_sgd_at_the_last_stage_takes_the_steps_of_pytorch_without_whitening_and_look_ahead():
    chain = Chain(build_sgd_pipeline, "regression", whitening=False, lookahead_steps=0)
    model = nn.Sequential(*build_sgd_pipeline().stages)
    model.load_state_dict(convert_to_tensors(chain.get_parameters()))
    optimizer = torch.optim.SGD(model.parameters(), 0.2)
    for step in range(20):
        batch = chain.dataset.read_microbatches(range(step, step + 1))
        optimizer.zero_grad()
        nn.functional.mse_loss(model(torch.tensor(batch.features)), torch.tensor(batch.labels)).backward()
        optimizer.step()
    np.testing.assert_allclose(
        chain.train_steps(range(20)).get_parameters()["0.weight"], model[0].weight.detach(), atol=1e-5
    )


@pytest.mark.parametrize("step_count", [20, 200])
def test_sgd_is_stable_under_the_default_rule_at_a_rate_that_suits_pytorch(step_count):
    loss, reference_loss = (
        Chain(build_sgd_pipeline, "regression", rule=rule).train_steps(range(step_count)).evaluate_model()["loss"]
        for rule in ("synthetic", "backprop")
    )
    assert loss <= reference_loss


def test_capturable_optimizer_trains_like_the_plain_one():
    def train_model(is_capturable):
        def create_optimizer(parameters, rate):
            return torch.optim.AdamW(parameters.values(), rate, capturable=is_capturable)

        chain = Chain(lambda: Pipeline([nn.Linear(FEATURE_COUNT, CLASS_COUNT)], create_optimizer=create_optimizer))
        return chain.train_steps(range(3)).get_parameters()

    np.testing.assert_equal(train_model(True), train_model(False))
