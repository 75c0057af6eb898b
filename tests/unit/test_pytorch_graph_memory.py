"""The bytes that a saved context counts for its autograd graph, against those that the allocator reports."""

import ctypes
import gc

import pytest
import torch
from torch import nn

from kinetic.pytorch import Pipeline
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain

pytestmark = pytest.mark.skipif(not hasattr(ctypes.CDLL(None), "mallinfo2"), reason="needs glibc 2.33")


class Recurrent(nn.Module):
    def __init__(self):
        super().__init__()
        self.layers = nn.GRU(FEATURE_COUNT, 16, num_layers=2, bidirectional=True, batch_first=True)

    def forward(self, features):
        return self.layers(features)[0]


class FunctionLayer(nn.Linear):
    def __init__(self, function):
        super().__init__(FEATURE_COUNT, 32)
        self.function = function

    def forward(self, features):
        return self.function(super().forward(features))


class ContextFunction(torch.autograd.Function):
    @staticmethod
    def forward(context, values):
        context.tables = [torch.ones(50_000), torch.ones(50_000).numpy()]
        return values.clone()

    @staticmethod
    def backward(context, gradient):
        return gradient * context.tables[0][0]


def add_constants(values):
    for _ in range(300):
        values = values + 0.001
    return values


def register_hook(values):
    table = torch.ones(100_000)
    if values.requires_grad:
        values.register_hook(lambda gradient: gradient * table[0])
    return 2 * values


def multiply_sparse(values):
    matrix = torch.ones(1000, 32).to_sparse()
    return values + torch.sparse.mm(matrix, values[0].T).mean()


class MallocInfo(ctypes.Structure):
    _fields_ = (("values", ctypes.c_size_t * 10),)


def count_allocated_bytes():
    gc.collect()
    function = ctypes.CDLL(None).mallinfo2
    function.restype = MallocInfo
    info = function()
    return info.values[4] + info.values[7]  # hblkhd and uordblks


@pytest.mark.parametrize("function", [None, add_constants, ContextFunction.apply, register_hook, multiply_sparse])
def test_saved_context_counts_the_memory_of_its_graph(function):
    def build_pipeline():
        layer = FunctionLayer(function) if function else Recurrent()
        return Pipeline([layer, nn.Linear(32, CLASS_COUNT)], pass_lengths=False)

    chain = Chain(build_pipeline, "clips").train_steps(range(3))
    initial_bytes = count_allocated_bytes()
    saved_contexts = [chain.run_forward(index)[1][0] for index in range(3, 60)]
    actual_bytes, counted_bytes = (
        count_allocated_bytes() - initial_bytes,
        sum(saved_context.nbytes for saved_context in saved_contexts),
    )
    assert 0.4 * counted_bytes <= actual_bytes <= 1.25 * counted_bytes + 2**20
