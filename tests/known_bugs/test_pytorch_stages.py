"""Open bugs of the PyTorch backend, in one process."""

import ctypes
import gc

import pytest

torch = pytest.importorskip("torch")

from torch import nn  # noqa: E402

from kinetic.errors import ConfigError  # noqa: E402
from kinetic.pytorch import Pipeline  # noqa: E402
from tests.known_bugs.support import PromiseError, check_promise  # noqa: E402
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain  # noqa: E402


class Recurrent(nn.Module):
    def __init__(self):
        super().__init__()
        self.layers = nn.GRU(FEATURE_COUNT, 16, num_layers=2, bidirectional=True, batch_first=True)

    def forward(self, features):
        return self.layers(features)[0]


class MallocInfo(ctypes.Structure):
    _fields_ = (("values", ctypes.c_size_t * 10),)


def count_allocated_bytes():
    gc.collect()
    function = ctypes.CDLL(None).mallinfo2
    function.restype = MallocInfo
    info = function()
    return info.values[4] + info.values[7]  # hblkhd and uordblks


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 24: the buffer does not count a GRU's autograd graph")
def test_stash_of_a_recurrent_stage_counts_its_memory():
    chain = Chain(lambda: Pipeline([Recurrent(), nn.Linear(32, CLASS_COUNT)], pass_lengths=False), "clips")
    chain.train_steps(range(3))
    initial_bytes = count_allocated_bytes()
    stashes = [chain.run_forward(index)[1][0] for index in range(3, 60)]
    actual_bytes, counted_bytes = count_allocated_bytes() - initial_bytes, sum(stash.nbytes for stash in stashes)
    # Graphs are retained in half of the buffer, so twice their counted size still fits.
    check_promise(actual_bytes <= 2 * counted_bytes, f"{actual_bytes} bytes are held, and {counted_bytes} are counted")


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 98: capturable=True fails at the first step")
def test_capturable_optimizer_trains_or_is_refused_at_the_start():
    """The other faults of bug 98 show only on a device other than the CPU."""

    def build_pipeline():
        return Pipeline(
            [nn.Linear(FEATURE_COUNT, 8), nn.Linear(8, CLASS_COUNT)],
            create_optimizer=lambda parameters, rate: torch.optim.AdamW(parameters.values(), rate, capturable=True),
        )

    try:
        chain = Chain(build_pipeline)
    except ConfigError as error:
        assert "capturable" in str(error)
        return
    try:
        chain.train_steps(range(2))
    except Exception as error:
        check_promise("capturable" not in str(error), error)
        raise
