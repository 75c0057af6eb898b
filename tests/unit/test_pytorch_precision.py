"""Passes get gains and biases in float32, and matrices in `training.wire_dtype`."""

import numpy as np
import pytest
import torch
from torch import nn

from kinetic.pytorch import Pipeline
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain

GAIN = 1.003  # bfloat16 rounds it to 1


class RecordingScale(nn.Module):
    def __init__(self, records):
        super().__init__()
        self.gain = nn.Parameter(torch.full((1, FEATURE_COUNT), GAIN))
        self.matrix = nn.Parameter(GAIN * torch.eye(FEATURE_COUNT))
        self.record_values = lambda: records.append((self.gain.detach().clone(), self.matrix.detach().clone()))

    def forward(self, values):
        self.record_values()
        return values @ self.matrix * self.gain


def create_chain(records, **options):
    def build_pipeline():
        return Pipeline([RecordingScale(records), nn.Linear(FEATURE_COUNT, CLASS_COUNT)])

    return Chain(build_pipeline, wire_dtype="bfloat16", learning_rate=1e-4, **options)


def read_pass_values(chain, records):
    chain.run_forward(0, accumulate=False)
    return records[-1]


def test_pass_gets_a_gain_unrounded():
    records = []
    chain = create_chain(records, rule="backprop")
    gain, matrix = read_pass_values(chain, records)
    assert torch.equal(gain, torch.full_like(gain, GAIN))
    assert torch.equal(matrix, torch.eye(FEATURE_COUNT))
    gain, _ = read_pass_values(chain.train_steps(range(3)), records)
    np.testing.assert_array_equal(gain, chain.get_parameters()["0.gain"])


@pytest.mark.parametrize("has_exact_state", [True, False])
def test_restored_stage_continues_with_the_extrapolated_gain(has_exact_state):
    records = []
    chain = create_chain(records).train_steps(range(8))
    expected, _ = read_pass_values(chain, records)
    assert not np.array_equal(expected, chain.get_parameters()["0.gain"])
    assert not torch.equal(expected, expected.bfloat16().float())
    states = [
        {name: values for name, values in state.items() if has_exact_state or not name.endswith("_exact")}
        for state in chain.dump_states()
    ]
    actual, _ = read_pass_values(create_chain(records, states=states), records)
    assert torch.equal(actual, expected if has_exact_state else expected.bfloat16().float())
