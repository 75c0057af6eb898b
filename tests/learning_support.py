"""A small data set and model for the tests of `kinetic.learning`."""

import numpy as np

from benchmarks.quality.harness import Chain
from kinetic.backends.models import create_model
from kinetic.interfaces import Batch
from kinetic.learning.settings import ModelSettings, PredictorSettings, TrainingSettings
from kinetic.learning.sums import view_sums
from kinetic.learning.wire import read_items

WIDTH, FEATURE_COUNT, CLASS_COUNT, ROW_COUNT = 16, 6, 4, 32


class ToyDataset:
    """Labels depend on products of features, so a linear model stays at chance."""

    feature_count, class_count, microbatch_count, fingerprint = FEATURE_COUNT, CLASS_COUNT, 10**6, "toy"

    def __init__(self, is_regression=False):
        self.is_regression = is_regression

    def read_microbatches(self, ids):
        shape = (ROW_COUNT, FEATURE_COUNT)
        features = np.concatenate([np.random.default_rng(index).standard_normal(shape, np.float32) for index in ids])
        targets = features[:, :CLASS_COUNT] * features[:, -CLASS_COUNT:]
        return Batch(features, targets if self.is_regression else targets.argmax(axis=1).astype(np.int32))

    def iterate_validation(self, frame_limit=None):
        yield self.read_microbatches(range(10**6, 10**6 + 32))


class SmoothRegression(ToyDataset):
    """The 8 targets are a fixed smooth function of 16 features."""

    feature_count, class_count = 16, 8

    def __init__(self, target_scale):
        super().__init__(is_regression=True)
        generator = np.random.default_rng(0)
        self._first, self._second = generator.normal(size=(16, 24)) / 4, target_scale * generator.normal(size=(24, 8))

    def read_microbatches(self, ids):
        features = np.concatenate(
            [np.random.default_rng(index).standard_normal((128, 16), np.float32) for index in ids]
        )
        return Batch(features, (np.tanh(features @ self._first) @ self._second).astype(np.float32))


def build_model(stage_count, dataset=None, predictor=None, model=None, **training):
    return create_model(
        ModelSettings(**{"stages": stage_count, "width": WIDTH} | (model or {})),
        TrainingSettings(**training),
        PredictorSettings(**predictor or {}),
        dataset or ToyDataset(),
    )


def train_chain(model, step_count, delay_steps, total_steps=None, interim_stage=None):
    chain = Chain(model, total_steps or step_count, lambda stage, step: delay_steps, interim_stage)
    for _ in range(step_count):
        chain.run_step()
    return chain


def evaluate_chain(chain, dataset=None):
    return chain.model.evaluate(chain.get_parameters(), (dataset or ToyDataset()).iterate_validation())


def measure_loss(model, dataset, step_count, get_delay):
    """Return the final held-out loss. `get_delay` maps a step to its delay, which the stages' lead limits shorten."""
    chain = Chain(model, step_count, lambda stage, step: min(get_delay(step), chain.get_lead_limit(stage)))
    for _ in range(step_count):
        chain.run_step()
    return evaluate_chain(chain, dataset)["loss"]


def decode_sums(data):
    """Return the float32 vector of encoded sums, with its trailing flags, and their statistics."""
    items, statistics, _ = view_sums(data)
    vector = np.empty(len(items), np.float32)
    read_items(items, vector)
    return vector, statistics


def copy_state(optimizer):
    return {name: array.copy() for name, array in optimizer.dump_state().items()}
