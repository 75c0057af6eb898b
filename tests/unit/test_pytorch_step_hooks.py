"""Schedulers that other schedulers or step hooks advance, and the gradient that a step hook gets."""

import functools
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from torch.optim import lr_scheduler

from kinetic.backends.pytorch.seeding import CPU, seed_generators
from kinetic.errors import ConfigError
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


def create_hooked_factory(hook_kind):
    def create_optimizer(parameters, learning_rate):
        optimizer = create_adamw(parameters, learning_rate)
        scheduler = lr_scheduler.LambdaLR(optimizer, lambda step: 0.7**step)
        getattr(optimizer, f"register_step_{hook_kind}_hook")(lambda *_: scheduler.step())
        return optimizer

    return create_optimizer


@pytest.mark.parametrize(
    "options",
    [
        {"create_optimizer": create_adamw, "create_scheduler": WarmupScheduler},
        {"create_optimizer": create_hooked_factory("pre")},
        {"create_optimizer": create_hooked_factory("post")},
    ],
)
def test_a_scheduler_that_user_code_advances_matches_pytorch_across_a_resume(options):
    chain = create_chain(**options)
    initial = chain.get_parameters()
    resumed = create_chain(chain.train_steps(range(5)).dump_states(), **options).train_steps(range(5, 10))
    assert_matches_reference(resumed, initial, **options)


def test_a_hook_that_advances_a_scheduler_in_only_some_steps_stops_the_job():
    def create_optimizer(parameters, learning_rate):
        optimizer = create_adamw(parameters, learning_rate)
        scheduler, parameter = lr_scheduler.ExponentialLR(optimizer, 0.5), parameters["0.used.weight"]
        optimizer.register_step_post_hook(lambda *_: optimizer.state[parameter]["step"] % 3 or scheduler.step())
        return optimizer

    with pytest.raises(ConfigError, match="not exactly once in each step"):
        create_chain(create_optimizer=create_optimizer).train_steps(range(5))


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


@pytest.mark.parametrize(
    "compute_rate",
    [lambda rate, step: 0.7 * rate, lambda rate, step: 0.002 * step, lambda rate, step: 0.01 * 0.1 ** (step // 4)],
)
def test_a_rate_that_a_hook_sets_for_the_next_step_replaces_the_warmup_and_is_saved(compute_rate):
    def create_optimizer(parameters, learning_rate):
        def set_rate(optimizer, *_):
            (group,) = optimizer.param_groups
            group["lr"] = compute_rate(group["lr"], int(optimizer.state[parameters["0.used.weight"]]["step"]))

        optimizer = create_adamw(parameters, learning_rate)
        optimizer.register_step_post_hook(set_rate)
        return optimizer

    def build_pipeline():
        return Pipeline([SometimesUnused()], create_optimizer=create_optimizer)

    settings = {"rule": "backprop", "clip_ratio": 1e6, "warmup_steps": 50, "step_count": 10_000}
    chain = Chain(build_pipeline, **settings)
    initial = chain.get_parameters()
    resumed = Chain(build_pipeline, states=chain.train_steps(range(5)).dump_states(), **settings)
    assert_matches_reference(resumed.train_steps(range(5, 10)), initial, create_optimizer)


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


def test_a_hook_may_change_a_tensor_rate_in_place_across_a_resume():
    def create_optimizer(parameters, learning_rate):
        optimizer = torch.optim.SGD(parameters.values(), torch.tensor(learning_rate))
        optimizer.register_step_post_hook(lambda *_: optimizer.param_groups[0]["lr"].mul_(0.5))
        return optimizer

    chain = create_chain(create_optimizer=create_optimizer).train_steps(range(3))
    resumed = create_chain(chain.dump_states(), create_optimizer=create_optimizer)
    torch.testing.assert_close(*(item.train_steps([3, 4]).get_parameters() for item in (resumed, chain)))


@pytest.mark.parametrize(
    "compute_rate",
    [
        lambda rate: rate / 2,
        lambda rate: max(0.5 * rate, 1e-9),
        lambda _: 0.005,
        lambda rate: float(rate) / 2,
        lambda rate: max(0.5 * rate, 0.001),
        lambda rate: min(2 * rate, 0.005),
        lambda rate: rate / 2 if rate > 0.002 else rate,
        lambda rate: np.clip(rate / 2, 0.001, 1),
        lambda rate: (torch.tensor(rate) / 2).item(),
    ],
)
def test_a_rate_that_a_hook_first_changes_during_the_warmup_does_not_keep_its_factor(compute_rate):
    rates = []

    def create_optimizer(parameters, learning_rate):
        def set_rate(optimizer, *_):
            (group,) = optimizer.param_groups
            group["count"], group["previous_lr"] = group.get("count", 0) + 1, group["lr"]
            group["lr"] = compute_rate(group["lr"]) if group["count"] == 3 else group["lr"]
            rates.append(group["lr"])

        optimizer = create_adamw(parameters, learning_rate)
        optimizer.register_step_post_hook(set_rate)
        return optimizer

    chain = Chain(
        lambda: Pipeline([SometimesUnused()], create_optimizer=create_optimizer), warmup_steps=50, step_count=10_000
    )
    for step in range(5):
        chain.train_steps([step]).dump_states()
    assert rates[-1] == pytest.approx(0.005)


def reduce_rate(group):
    if group["lr"] > 0.009:
        group["lr"] *= 0.5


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


SCALED_RATE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 191: the code reads a scaled rate")


@pytest.mark.parametrize(
    ("kind", "change_rate"),
    [
        *((kind, function) for kind in ("pre", "post") for function in (reduce_rate, RateController())),
        ("post", reduce_entries),
        pytest.param("wrapper", reduce_rate, marks=SCALED_RATE),
        *(
            pytest.param("wrapper", functools.partial(reduce_converted_rate, convert), marks=SCALED_RATE)
            for convert in (float, np.float64, torch.tensor)
        ),
        pytest.param("post", reduce_converted_entries, marks=SCALED_RATE),
    ],
)
def test_code_that_changes_the_rate_in_the_warmup_also_decays_and_clamps_weights_as_in_pytorch(kind, change_rate):
    def create_optimizer(parameters, learning_rate, is_reference=False):
        optimizer = create_adamw(parameters, learning_rate)
        (group,), weight, step = optimizer.param_groups, parameters["0.used.weight"].data, optimizer.step

        def run_hook(*_):
            group["count"] = group.get("count", 0) + 1
            if group["count"] == 5:  # half the rate is also this step's rate in the warm-up
                group.update({"lr": learning_rate} if is_reference else {})
                change_rate(group)
            elif group["count"] > 1 and kind != "wrapper":
                weight.mul_(1 - 3 * group["lr"]).add_(weight.sign(), alpha=-group["lr"]).clamp_(max=0.3)

        def apply_warmup(*_):
            count = group.get("count", 0) + 1
            group.update({"lr": learning_rate * count / 10} if count <= 5 else {})

        if is_reference and kind != "wrapper":
            optimizer.register_step_pre_hook(apply_warmup)
        if kind == "wrapper":
            optimizer.step = lambda: (is_reference and apply_warmup(), run_hook(), step())
        else:
            getattr(optimizer, f"register_step_{kind}_hook")(run_hook)
        return optimizer

    settings = {"rule": "backprop", "clip_ratio": 1e6, "warmup_steps": 10, "step_count": 10_000}
    chain = Chain(lambda: Pipeline([SometimesUnused()], create_optimizer=create_optimizer), **settings)
    initial = chain.get_parameters()
    assert_matches_reference(
        chain.train_steps(range(10)), initial, functools.partial(create_optimizer, is_reference=True)
    )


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


def create_closure_hook(group):
    step = 0

    def set_rate(*_):
        nonlocal step
        step += 1
        group["lr"] = 0.01 / step

    return set_rate


class CountingHook:
    def __init__(self, group):
        self.group, self.counts = group, {"step": 0}

    def __call__(self, *_):
        self.counts["step"] += 1
        self.group["lr"] *= 0.5 if self.counts["step"] in (2, 8) else 1


@pytest.mark.parametrize("create_hook", [create_closure_hook, CountingHook])
@pytest.mark.parametrize("is_wrapper", [False, True])
def test_the_counter_of_a_hook_that_sets_the_rate_survives_two_resumes(create_hook, is_wrapper):
    def create_optimizer(parameters, learning_rate):
        optimizer = create_adamw(parameters, learning_rate)
        hook, step = create_hook(optimizer.param_groups[0]), optimizer.step
        if is_wrapper:
            optimizer.step = lambda: hook() or step()
        else:
            optimizer.register_step_pre_hook(hook)
        return optimizer

    chain = create_chain(create_optimizer=create_optimizer)
    initial = chain.get_parameters()
    for steps in (range(5), [], range(5, 10)):
        chain = create_chain(chain.train_steps(steps).dump_states(), create_optimizer=create_optimizer)
    assert_matches_reference(chain, initial, create_optimizer)


def test_a_hook_that_sets_the_rate_from_the_previous_gradient_survives_a_resume():
    def create_optimizer(parameters, learning_rate):
        state = {"step": 0}

        def set_rate(optimizer, *_):
            gradient = parameters["0.used.weight"].grad.clone()
            if state["step"]:
                optimizer.param_groups[0]["lr"] += 0.001 * (gradient * state["gradient"]).sum().item()
            state.update(step=state["step"] + 1, gradient=gradient)

        optimizer = create_adamw(parameters, learning_rate)
        optimizer.register_step_pre_hook(set_rate)
        return optimizer

    chain = create_chain(create_optimizer=create_optimizer).train_steps(range(5))
    resumed = create_chain(chain.dump_states(), create_optimizer=create_optimizer)
    torch.testing.assert_close(*(item.train_steps([5]).get_parameters() for item in (resumed, chain)))
