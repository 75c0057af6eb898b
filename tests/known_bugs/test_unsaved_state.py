"""Open bugs of state that the checks miss. Each program must be refused, or train as in one PyTorch process."""

import itertools
from contextlib import suppress
from functools import partial

import numpy as np
import pytest
import torch
from torch import nn

from kinetic.errors import ConfigError
from kinetic.pytorch import Pipeline
from tests.known_bugs.support import PromiseError, check_promise
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain
from tests.unit import test_contract_models as models
from tests.unit import test_contract_optimizers as optimizers
from tests.unit.test_pytorch_recipes import reopen_model


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 298: a hook's generator restarts at a failover")
def test_hook_variable_that_first_acts_after_the_trial_steps_survives_a_failover():
    hook = optimizers.create_generator_decay_hook
    result = optimizers.run_program(partial(optimizers.create_hooked_optimizer, torch.optim.AdamW, hook, "pre"))
    check_promise(result == optimizers.EXACT or optimizers.NEEDS_STATEFUL in result, result)


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 78: a restart resets a generator before its threshold")
def test_unsaved_counter_with_a_late_threshold_survives_a_restart():
    def scale_outputs(layer, values):
        return values * (0.5 if next(layer.counter) > 500 else 1.0)

    def create_generator(layer):
        layer.counter = (count for count in itertools.count())

    with suppress(ConfigError):
        chain, model = models.create_chain_and_model(models.Program(scale_outputs, initialize=create_generator))
        for step in range(600):
            model.zero_grad()
            models.compute_loss(model, chain.dataset.read_microbatches(range(step, step + 1))).backward()
            torch.optim.SGD(model.parameters(), models.LEARNING_RATE).step()
            if step % 100 == 0:
                chain.stages[0] = reopen_model(chain.model, chain.model.profile, is_validated=True).create_stage(0)
                chain.publish_weights()
            chain.train_steps([step])
        actual = chain.get_parameters()["0.weight"]
        check_promise(np.allclose(actual, model[0].weight.detach(), atol=1e-4), "the weights differ from PyTorch's")


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 345: a restarted worker adopts a hook's edited array")
def test_restarted_worker_keeps_or_refuses_an_edited_hook():
    def build_pipeline():
        def create_optimizer(parameters, learning_rate, limit=settings["limit"]):
            limit = np.array(limit)  # A plain number is compared.
            optimizer = models.create_sgd(parameters, learning_rate)
            optimizer.register_step_pre_hook(lambda *_: nn.utils.clip_grad_value_(parameters.values(), limit.item()))
            return optimizer

        return Pipeline([nn.Linear(FEATURE_COUNT, CLASS_COUNT)], create_optimizer=create_optimizer)

    settings = {"limit": 0.01}
    reference, chain = (Chain(build_pipeline, rule="backprop", step_count=100) for _ in range(2))
    expected = reference.train_steps(range(30)).get_parameters()["0.weight"]
    (state,) = chain.train_steps(range(10)).dump_states()
    settings["limit"] = 0.9
    with suppress(ConfigError):
        model = reopen_model(chain.model, chain.model.profile, is_validated=True)
        chain.stages, chain.leaders = [model.create_stage(0)], [model.create_optimizer(0, state)]
        chain.publish_weights()
        actual = chain.train_steps(range(10, 30)).get_parameters()["0.weight"]
        check_promise(np.allclose(actual, expected, atol=1e-5), "the steps after the restart used the edited limit")
