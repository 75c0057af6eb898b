"""Useless models whose runs succeed."""

import pytest
import torch
from torch import nn

from kinetic.pytorch import Pipeline
from tests.known_bugs.support import PromiseError, check_promise
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain, convert_to_tensors
from tests.unit.test_verdict import is_failure


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 48: a job of two steps hides a collapse")
def test_collapse_fails_the_run():
    check_promise(is_failure([2.3, 0.5], [2.3] * 2), "the loss has more than doubled, and the run succeeds")


@pytest.mark.parametrize("rates", [[1e-9] * 20, [0.01] * 19 + [-100.0]], ids=["never learns", "collapses"])
def test_model_that_never_learns_or_collapses_has_the_weights_of_pytorch(rates):
    def create_optimizer(parameters, _):
        optimizer = torch.optim.SGD(parameters.values(), 1.0)
        return optimizer, torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: rates[min(step, len(rates) - 1)])

    def build_pipeline():
        return Pipeline([nn.Linear(FEATURE_COUNT, CLASS_COUNT)], create_optimizer=create_optimizer)

    chain = Chain(build_pipeline, rule="backprop", microbatches_per_step=1, step_count=1000)
    initial_loss, model = chain.evaluate_model()["loss"], nn.Sequential(*build_pipeline().stages)
    model.load_state_dict(convert_to_tensors(chain.get_parameters()))
    optimizer, scheduler = create_optimizer(dict(model.named_parameters()), None)
    for step in range(len(rates)):
        batch = chain.dataset.read_microbatches(range(step, step + 1))
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(torch.tensor(batch.features)), torch.tensor(batch.labels).long()).backward()
        optimizer.step()
        scheduler.step()
    actual = convert_to_tensors(chain.train_steps(range(len(rates))).get_parameters())
    torch.testing.assert_close(actual, model.state_dict(), rtol=1e-4, atol=1e-4)
    assert chain.evaluate_model()["loss"] > 0.99 * initial_loss
