"""A saved state of the built-in optimizers continues at the same step size with other `training.betas`."""

import numpy as np
import pytest

from kinetic.learning.adamw import AdamW
from kinetic.learning.layout import Layout
from kinetic.learning.schedule import StepRate
from kinetic.learning.soap import Soap

LAYOUT = Layout({"matrix": (2, 2), "bias": (2,)})
LEARNING_RATE = 0.01


@pytest.mark.parametrize(("updater_type", "step_count"), [(AdamW, 5), (AdamW, 3000), (Soap, 5)])
@pytest.mark.parametrize("saved_betas", [(0.9, 0.95), (0.0, 0.999), (0.99, 0.9999)])
def test_step_size_is_independent_of_the_saved_betas(updater_type, step_count, saved_betas):
    weights, gradient = np.zeros((2, LAYOUT.size), np.float32)
    saved, restored = (
        updater_type(LAYOUT, weights, gradient, learning_rate=LEARNING_RATE, betas=betas, weight_decay=0.0)
        for betas in (saved_betas, (0.9, 0.999))
    )
    for step in range(step_count):
        gradient.fill(3)
        saved.apply_gradient(1.0, [True, True], StepRate(step, 1.0, 1.0))
    restored.load_state(saved.dump_state())
    gradient.fill(3)
    restored.apply_gradient(1.0, [True, True], StepRate(step_count, 1.0, 1.0))
    np.testing.assert_allclose(gradient, -LEARNING_RATE, rtol=1e-3)  # a constant gradient gives steps of the rate
