"""A restarted worker has a new `LossScaler`, whose first gradient must be as exact as the previous worker's last."""

import pytest
import torch

from kinetic.backends.pytorch.passes.loss_scale import LossScaler


@pytest.mark.parametrize("magnitude", [1e3, 1.0, 1e-6, 1e-12, 1e-14, 0.0])
def test_the_first_backward_pass_does_not_underflow(magnitude):
    values, expected = torch.ones(100, requires_grad=True), magnitude * torch.linspace(0.1, 1, 100)
    (gradient,) = LossScaler(is_enabled=True).compute_gradients([values.half().float()], [expected], [values])
    assert (gradient - expected).norm() <= 0.01 * expected.norm()
