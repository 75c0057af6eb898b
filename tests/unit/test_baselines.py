"""A model at chance fails only if its labels can be predicted, or if training has not changed its outputs."""

import math

import numpy as np
import pytest

from kinetic.interfaces import Batch
from kinetic.learning.baselines import Baselines
from kinetic.learning.predictions import PredictionSummary
from kinetic.training.scores import Score
from kinetic.training.verdict import Comparison, judge_change, judge_progress
from tests.learning_support import ToyDataset, build_model, train_chain


def create_batch(kind, generator, has_signal):
    features = generator.standard_normal((32, 6))
    values = (features if has_signal else generator.standard_normal((32, 6)))[:, :2]
    clips = features[:, None] + 0.1 * generator.standard_normal((32, 5, 6))
    return {
        "classes": Batch(features, values.argmax(1)),
        "targets": Batch(features, values),
        "clips": Batch(clips, values.argmax(1)[:, None].repeat(5, 1), np.full(32, 4)),
        "channels first": Batch(clips.swapaxes(1, 2), values.argmax(1), time_axis=-1),
    }[kind]


def is_failure(batches, loss_ratio=1.0, start_ratio=1.0):
    baselines = Baselines()
    for batch in batches:
        is_class = batch.labels.dtype.kind != "f"
        labels = batch.labels.ravel() if is_class else batch.labels
        baselines.add_batch(batch, labels, loss_ratio * (math.log(2) if is_class else np.square(labels).mean()))
    start = Comparison(*(Score("", 0, 1000, {"loss": loss}) for loss in (loss_ratio, start_ratio)))
    return bool(judge_progress(baselines, 300, start))


@pytest.mark.parametrize("has_signal", [False, True])
@pytest.mark.parametrize("kind", ["classes", "targets", "clips", "channels first"])
def test_model_at_chance_fails_only_on_predictable_labels(kind, has_signal):
    for generator in map(np.random.default_rng, range(20)):
        assert is_failure(create_batch(kind, generator, has_signal) for _ in range(32)) == has_signal


@pytest.mark.parametrize(("loss_ratio", "start_ratio", "expected"), [(0.9, 0.9, False), (3, 5, False), (3, 3, True)])
def test_model_below_chance_or_with_a_falling_loss_succeeds(loss_ratio, start_ratio, expected):
    generator = np.random.default_rng(0)
    batches = [create_batch("targets", generator, has_signal=True) for _ in range(32)]
    assert is_failure(batches, loss_ratio, start_ratio) == expected


def test_repeated_examples_with_random_labels_are_no_signal():
    generator = np.random.default_rng(0)
    assert not is_failure([Batch(generator.standard_normal((32, 64)), generator.integers(2, size=32))] * 32)


@pytest.mark.parametrize(
    ("distance", "start_ratio", "expected"),
    [(4, 1.0, True), (0, 1.0, False), (4, 1.5, False)],
    ids=["separable", "random labels", "falling loss"],
)
@pytest.mark.parametrize(("shape", "minority_fraction"), [((2, 100, 8), 0.5), ((64, 8), 0.05)], ids=["clips", "rare"])
def test_model_that_never_learns_fails_with_few_label_changes(
    shape, minority_fraction, distance, start_ratio, expected
):
    failures = []
    for generator in map(np.random.default_rng, range(20)):
        batches = []
        for _ in range(32):
            features, labels = generator.standard_normal(shape), generator.random(shape[0]) < minority_fraction
            features[labels, ..., 0] += distance
            batches.append(Batch(features, labels.astype(np.int64)))
        failures.append(is_failure(batches, start_ratio=start_ratio))
    # The loss of so few examples is below chance in some samples. `judge_change` does not depend on it.
    assert (failures[0] and sum(failures) >= 15) if expected else not any(failures)


class RandomLabels(ToyDataset):
    def read_microbatches(self, ids):
        batch = super().read_microbatches(ids)
        return Batch(batch.features, np.random.default_rng([1, ids.start]).permutation(batch.labels))


@pytest.mark.parametrize(
    ("dataset", "learning_rate", "origin", "expected"),
    [
        pytest.param(ToyDataset(), 1e-9, "random", True, id="nonlinear labels"),
        pytest.param(ToyDataset(), 1e-9, "unknown", True, id="seeded factory"),
        pytest.param(ToyDataset(), 1e-9, "trained", False, id="fine-tuning"),
        pytest.param(ToyDataset(), 1e-4, "random", False, id="slow"),
        pytest.param(RandomLabels(), 2e-3, "random", False, id="random labels"),
    ],
)
def test_model_with_the_outputs_of_untrained_weights_fails(dataset, learning_rate, origin, expected):
    model, summaries = build_model(2, dataset, learning_rate=learning_rate), [PredictionSummary(), PredictionSummary()]
    for step_count, summary in zip((300, 0), summaries, strict=True):
        batches = (dataset.read_microbatches(range(index, index + 1)) for index in range(32))
        model.evaluate(train_chain(model, step_count, 0, 300).get_parameters(), batches, summary)
    score = Score("", 300, 1024, {"loss": 1.4})  # An unchanged held-out loss leaves the decision to the outputs.
    verdict = judge_change(
        *(summaries[0], 300, Comparison(score, score), lambda: summaries[1]),
        has_random_start=origin == "random",
        has_trained_start=origin == "trained",
    )
    assert bool(verdict and verdict.is_failure) == expected
