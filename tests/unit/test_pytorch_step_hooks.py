"""Schedulers that other schedulers advance, and the gradient, the rate and the random numbers that a step hook gets."""

import functools
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from torch.optim import lr_scheduler

from kinetic.backends.pytorch.passes.seeding import CPU, seed_generators
from kinetic.pytorch import Pipeline
from tests.pytorch_support import Chain
from tests.unit.test_pytorch_optimizers import SometimesUnused, assert_matches_reference, create_adamw, create_chain


class WarmupScheduler(lr_scheduler.LRScheduler):
    def __init__(self, optimizer, step_count):
        self.inner = lr_scheduler.ExponentialLR(optimizer, 0.7)
        super().__init__(optimizer)

    def get_lr(self):
        return [rate * (self.last_epoch + 1) / 3 for rate in self.base_lrs]

    def step(self):
        (super() if self.last_epoch < 2 else self.inner).step()


def test_a_scheduler_that_another_advances_matches_pytorch_across_a_resume():
    options = {"create_optimizer": create_adamw, "create_scheduler": WarmupScheduler}
    chain = create_chain(**options)
    initial = chain.get_parameters()
    resumed = create_chain(chain.train_steps(range(5)).dump_states(), **options).train_steps(range(5, 10))
    assert_matches_reference(resumed, initial, **options)


def test_a_step_hook_gets_the_gradient_of_the_mean_loss_under_every_rule():
    norms = []

    def create_optimizer(parameters, learning_rate):
        optimizer = create_adamw(parameters, learning_rate)
        optimizer.register_step_pre_hook(lambda *_: norms.append(parameters["0.used.weight"].grad.norm()))
        return optimizer

    def measure_norm(rule):
        Chain(lambda: Pipeline([SometimesUnused()], create_optimizer=create_optimizer), rule=rule).train_steps([0])
        return norms[-1]

    torch.testing.assert_close(measure_norm("synthetic"), measure_norm("backprop"))


def create_chain_with_hook(hook):
    def create_optimizer(parameters, learning_rate):
        optimizer = create_adamw(parameters, learning_rate)
        optimizer.register_step_post_hook(hook)
        return optimizer

    return Chain(lambda: Pipeline([SometimesUnused()], create_optimizer=create_optimizer), rule="backprop")


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="bug 398: the step waits for the generators of a pass")
def test_an_optimizer_that_draws_noise_steps_during_a_long_pass():
    chain = create_chain_with_hook(lambda *_: torch.randn(2)).train_steps(range(3))
    chain.run_forward(3)
    chain.leaders[0].add_update(chain.stages[0].take_update(is_remote=True))
    with ThreadPoolExecutor(1) as executor, seed_generators(0, CPU):  # as in a forward pass
        expected = torch.get_rng_state()
        executor.submit(chain.leaders[0].apply_update, 3, 0.2).result(timeout=3)
        assert torch.get_rng_state().equal(expected)


def test_a_hook_repeats_its_noise_with_its_own_seed():
    values = set()

    def draw_noise(*_):
        with torch.random.fork_rng(devices=[]):
            torch.manual_seed(7)
            values.add(torch.randn(1).item())
        torch.randn(1)

    create_chain_with_hook(draw_noise).train_steps(range(3))
    assert len(values) == 1


def test_an_optimizer_draws_seeded_noise_without_disturbing_the_global_generator():
    def create_optimizer(parameters, learning_rate):
        def add_noise(*_):
            parameters["0.used.weight"].grad.normal_()

        optimizer = create_adamw(parameters, learning_rate)
        optimizer.register_step_pre_hook(add_noise)
        return optimizer

    first, second = (create_chain(create_optimizer=create_optimizer) for _ in range(2))
    state = torch.get_rng_state()
    torch.testing.assert_close(*(chain.train_steps(range(3)).get_parameters() for chain in (first, second)))
    assert torch.equal(torch.get_rng_state(), state)


@pytest.mark.parametrize("is_attached", [False, True])
def test_only_the_returned_one_of_several_schedulers_advances(is_attached):
    def train_model(has_others):
        def create_scheduler(optimizer, _):
            if has_others:
                lr_scheduler.ExponentialLR(optimizer, 0.1), lr_scheduler.ReduceLROnPlateau(optimizer)
            return lr_scheduler.StepLR(optimizer, 2, 0.5)

        def create_optimizer(parameters, learning_rate):
            optimizer = create_adamw(parameters, learning_rate)
            return [optimizer, create_scheduler(optimizer, 0)] if is_attached else optimizer

        chain = create_chain(create_optimizer=create_optimizer, create_scheduler=not is_attached and create_scheduler)
        return chain.train_steps(range(5)).get_parameters()

    torch.testing.assert_close(train_model(True), train_model(False), rtol=0, atol=0)


def reduce_rate(group):
    if group["lr"] > 0.009:
        group["lr"] *= 0.5


class VelocitySgd(torch.optim.Optimizer):
    """Its state holds the rate, as that of MADGRAD, LARS or Prodigy does."""

    def __init__(self, parameters, learning_rate):
        super().__init__(parameters, {"lr": learning_rate, "rate_decay": 0})

    @torch.no_grad()
    def step(self):
        (group,) = self.param_groups
        if group["rate_decay"]:
            group["lr"] *= 1 - group["rate_decay"]
        for item in (item for item in group["params"] if item.grad is not None):
            velocity = self.state[item].setdefault("velocity", torch.zeros_like(item))
            item.sub_(velocity.mul_(0.9).add_(item.grad, alpha=float(group["lr"])))


@pytest.mark.parametrize("hook_kind", [None, "clamp", "late rate"])
def test_the_first_step_of_user_code_that_assigns_no_rate_gets_the_warmup(hook_kind):
    def create_optimizer(parameters, learning_rate):
        def clamp_weights(*_):
            parameters["0.used.weight"].data.clamp_(max=0.1)

        def reduce_late_rate(optimizer, *_):
            (group,) = optimizer.param_groups
            group["count"] = group.get("count", 0) + 1
            if group["count"] > 20:
                reduce_rate(group)

        optimizer = VelocitySgd(parameters.values(), learning_rate)
        if hook_kind:
            optimizer.register_step_post_hook(clamp_weights if hook_kind == "clamp" else reduce_late_rate)
        return optimizer

    def create_scheduler(optimizer, _):
        return lr_scheduler.LambdaLR(optimizer, lambda step: (step + 1) / 50)

    settings = {"rule": "backprop", "clip_ratio": 1e6, "warmup_steps": 50, "step_count": 10_000}
    chain = Chain(lambda: Pipeline([SometimesUnused()], create_optimizer=create_optimizer), **settings)
    initial = chain.get_parameters()
    assert_matches_reference(chain.train_steps(range(10)), initial, create_optimizer, create_scheduler)


def test_a_wrapper_of_the_step_method_gets_the_same_gradient_as_a_hook():
    def measure_norm(is_wrapped):
        norms = []

        def create_optimizer(parameters, learning_rate):
            def record_norm(*_):
                norms.append(parameters["0.used.weight"].grad.norm())

            optimizer = create_adamw(parameters, learning_rate)
            if is_wrapped:
                step = optimizer.step
                optimizer.step = functools.wraps(step)(lambda: record_norm() or step())
            else:
                optimizer.register_step_pre_hook(record_norm)
            return optimizer

        Chain(lambda: Pipeline([SometimesUnused()], create_optimizer=create_optimizer)).train_steps([0])
        return norms[-1]

    torch.testing.assert_close(measure_norm(True), measure_norm(False))
