"""Useless models whose runs succeed."""

import numpy as np
import pytest
import torch
from torch import nn

from kinetic.interfaces import Batch
from kinetic.learning.predictions import PredictionSummary
from kinetic.pytorch import Pipeline
from kinetic.training.scores import Score
from kinetic.training.verdict import Comparison, judge_progress
from tests.known_bugs.support import PromiseError, check_promise
from tests.learning_support import ToyDataset, build_model, train_chain
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain, convert_to_tensors
from tests.unit.test_baselines import is_failure as is_failure_at_chance
from tests.unit.test_verdict import is_failure


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 48: noise or a job of two steps hides a collapse")
@pytest.mark.parametrize(
    ("training_losses", "step_losses"),
    [
        pytest.param([2.3] * 8 + [0.2, 0.3, 0.4, 1.9] * 25, [0.5, 0.7, 0.9, 4.3] * 8, id="noise"),
        pytest.param([2.3, 0.5], [2.3] * 2, id="two steps"),
    ],
)
def test_collapse_fails_the_run(training_losses, step_losses):
    check_promise(is_failure(training_losses, step_losses), "the loss has more than doubled, and the run succeeds")


@pytest.mark.xfail(
    strict=True, raises=PromiseError, reason="bug 48: a model that never learns nonlinear labels exits 0"
)
def test_model_that_never_learns_nonlinear_labels_fails_the_run():
    model, predictions = build_model(2, learning_rate=1e-9), PredictionSummary()
    batches = (ToyDataset().read_microbatches(range(index, index + 1)) for index in range(32))
    score = Score("", 300, 1024, model.evaluate(train_chain(model, 300, 0).get_parameters(), batches, predictions))
    verdict = judge_progress(predictions.baselines, 300, Comparison(score, score))
    check_promise(verdict, "the model is at chance after 300 steps, and the run succeeds")


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 352: the linear fit needs 256 label changes")
@pytest.mark.parametrize(("shape", "minority_fraction"), [((2, 100, 8), 0.5), ((64, 8), 0.05)], ids=["clips", "rare"])
def test_model_that_never_learns_fails_the_run_with_few_label_changes(shape, minority_fraction):
    generator, batches = np.random.default_rng(0), []
    for _ in range(32):
        features, labels = generator.standard_normal(shape), generator.random(shape[0]) < minority_fraction
        features[labels, ..., 0] += 4
        batches.append(Batch(features, labels.astype(np.int64)))
    check_promise(is_failure_at_chance(batches), "the model is at chance on separable labels, and the run succeeds")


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
