"""`model.threads` applies to the passes, on whichever thread they run."""

from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from torch import nn

from kinetic.pytorch import Pipeline
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain


@pytest.mark.parametrize("thread_count", [1, 3])
def test_passes_use_the_configured_thread_count(thread_count):
    counts = []

    def build_pipeline():
        layer = nn.Linear(FEATURE_COUNT, CLASS_COUNT)
        layer.register_forward_hook(lambda *_: counts.append(torch.get_num_threads()))
        return Pipeline([layer])

    chain = Chain(build_pipeline, model={"threads": thread_count})
    assert set(counts) == {1}  # the checks of the model
    counts.clear()
    try:
        with ThreadPoolExecutor(1) as executor:
            executor.submit(chain.train_steps, range(3)).result()
    finally:
        torch.set_num_threads(1)
    assert set(counts) == {thread_count}
