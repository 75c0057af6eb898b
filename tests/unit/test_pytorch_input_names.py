"""A first stage's second parameter gets the lengths only if it does not name another input."""

import numpy as np
import pytest
import torch

from kinetic.backends.pytorch.passes.named_inputs import convert_first_inputs
from kinetic.interfaces import Batch


@pytest.mark.parametrize(
    ("forward", "input_count"),
    [
        (lambda features, valence: None, 1),
        (lambda features, text_lengths: None, 1),
        (lambda features, silence_mask=None: None, 1),
        (lambda features, lengths: None, 2),
        (lambda features, xlens=None: None, 2),
        (lambda features, mask_len=None: None, 2),
    ],
)
def test_a_name_that_contains_len_does_not_always_get_the_lengths(forward, input_count):
    extras = {"valence": np.ones(2, np.float32), "text_lengths": np.array([1, 2])}
    batch = Batch(np.ones((2, 4, 3), np.float32), np.zeros((2, 4), np.int32), np.array([4, 3]), extras=extras)
    tensors, _ = convert_first_inputs(forward, batch, torch.device("cpu"), pass_lengths=True)
    assert len(tensors) == input_count
