"""Small data sets and an in-process chain for the tests of the PyTorch adapter."""

import itertools
import sys

import numpy as np
import torch

from kinetic.backends.pytorch.model import PytorchModel
from kinetic.interfaces import Arrival, Batch
from kinetic.learning.settings import ModelSettings, PredictorSettings, TrainingSettings
from kinetic.learning.sums import view_sums

FEATURE_COUNT, CLASS_COUNT = 6, 4
_PROTOTYPES = 2 * np.random.default_rng(0).standard_normal((CLASS_COUNT, FEATURE_COUNT)).astype(np.float32)
_factory_indices = itertools.count()
torch.set_num_threads(1)  # as in a worker; threads that wait for a busy core slow these tiny models down


class SampleDataset:
    """`kind` is "classes", "regression", "clips" (frame labels) or "transcripts". `transform` changes each batch."""

    feature_count, class_count, microbatch_count, fingerprint = FEATURE_COUNT, CLASS_COUNT, 1000, "sample"

    def __init__(self, kind="classes", transform=None):
        self.kind, self.transform = kind, transform or (lambda batch: batch)

    def read_microbatches(self, ids):
        return self.transform(self._generate_batch(ids))

    def _generate_batch(self, ids):
        generator = np.random.default_rng(ids.start)
        if self.kind in ("classes", "regression"):
            labels = generator.integers(0, CLASS_COUNT, 16 * len(ids), dtype=np.int32)
            features = _PROTOTYPES[labels] + 0.3 * generator.standard_normal((len(labels), FEATURE_COUNT), np.float32)
            return Batch(features, labels if self.kind == "classes" else np.tanh(features[:, :CLASS_COUNT]))
        label_lengths = generator.integers(1, 5, 4 * len(ids))
        tokens = (np.cumsum(generator.integers(1, 3, (len(label_lengths), label_lengths.max())), axis=1) % 3) + 1
        tokens = (tokens * (np.arange(tokens.shape[1]) < label_lengths[:, None])).astype(np.int32)
        labels = tokens.repeat(4, axis=1)
        features = _PROTOTYPES[labels] + 0.3 * generator.standard_normal((*labels.shape, FEATURE_COUNT), np.float32)
        features *= (labels > 0)[..., None]
        if self.kind == "clips":
            return Batch(features, labels, 4 * label_lengths)
        return Batch(features, tokens, 4 * label_lengths, label_lengths)

    def iterate_validation(self, frame_limit=None):
        return (self.read_microbatches(range(start, start + 3)) for start in (5000, 5003))


def create_model(factory, kind="classes", *, model=None, transform=None, **training):
    name = f"factory_{next(_factory_indices)}"
    setattr(sys.modules[__name__], name, factory)
    settings = ModelSettings(factory=f"{__name__}:{name}", **(model or {}))
    training = TrainingSettings(**{"wire_dtype": "float32", "warmup_steps": 0, "learning_rate": 0.01} | training)
    return PytorchModel(settings, training, PredictorSettings(), SampleDataset(kind, transform))


def select_parameters(state):
    return {name.removeprefix("model/"): value.copy() for name, value in state.items() if name.startswith("model/")}


def convert_to_tensors(arrays):
    return {name: torch.tensor(value) for name, value in arrays.items()}


class Chain:
    """One replica and one leader for each stage, driven in the order that the protocol would use.

    Without `step_count`, the job's progress stays in the phase with a constant learning rate.
    """

    def __init__(self, factory, kind="classes", *, states=None, step_count=None, **options):
        self.model = create_model(factory, kind, **options)
        self.dataset = SampleDataset(kind, options.get("transform"))
        self.step_count = step_count
        self.is_synthetic = options.get("rule", "synthetic") == "synthetic"
        indices = range(self.model.stage_count)
        self.stages = [self.model.create_stage(index) for index in indices]
        self.leaders = [self.model.create_optimizer(index, states[index] if states else None) for index in indices]
        self.publish_weights()

    def publish_weights(self):
        self.weights = [
            stage.load_weights(leader.dump_weights()) for stage, leader in zip(self.stages, self.leaders, strict=True)
        ]

    def run_forward(self, index, *, accumulate=True, is_backlogged=False):
        payload, saved_contexts = b"", []
        for stage, weights in zip(self.stages, self.weights, strict=True):
            payload, saved_context = stage.forward(
                weights, range(index, index + 1), payload, accumulate=accumulate, is_backlogged=is_backlogged
            )
            saved_contexts.append(saved_context)
        return payload, saved_contexts

    def run_backward(self, gradient, saved_contexts, *, accumulate=True):
        for stage, saved_context in reversed(list(zip(self.stages[:-1], saved_contexts, strict=False))):
            gradient = stage.backward(saved_context, gradient, accumulate=accumulate)

    def apply_update(self, step):
        for stage, leader in zip(self.stages, self.leaders, strict=True):
            leader.add_update(stage.take_update(is_remote=True))
            if self.is_synthetic and stage is not self.stages[-1]:
                leader.add_feedback(stage.take_feedback(is_remote=True), Arrival(1, 1, 1))
            leader.apply_update(step, step / self.step_count if self.step_count else 0.2)
        self.publish_weights()

    def train_steps(self, steps, *, delay=0, is_backlogged=False):
        outstanding = []
        for step in steps:
            outstanding.append(self.run_forward(step, is_backlogged=is_backlogged))
            if len(outstanding) > delay:
                self.run_backward(*outstanding.pop(0))
            self.apply_update(step)
        return self

    def measure_head_loss(self):
        """Return the loss of the first stage's head."""
        weights = self.weights[0]._replace(needs_head=True)
        self.stages[0].forward(weights, range(3), b"", accumulate=True, is_backlogged=False)
        statistics = view_sums(self.stages[0].take_update(is_remote=False)).statistics
        return statistics.loss_sum / statistics.row_count

    def dump_states(self):
        return [{name: value.copy() for name, value in leader.dump_state().items()} for leader in self.leaders]

    def get_parameters(self):
        return {name: value for state in self.dump_states() for name, value in select_parameters(state).items()}

    def evaluate_model(self):
        return self.model.evaluate(self.get_parameters(), self.dataset.iterate_validation())
