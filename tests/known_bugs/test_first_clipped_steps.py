"""`training.global_clip_norm` divides its limit by the stages' earlier norms, which the first step lacks."""

import numpy as np
import pytest

from tests.known_bugs.support import PromiseError, check_promise
from tests.unit.test_global_clipping import LIMIT, create_chain, measure_step


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 760: the first step is clipped to equal shares")
def test_first_clipped_step_has_the_proportions_of_the_gradient():
    norms = measure_step(create_chain(rule="backprop", global_clip_norm=LIMIT), 0)
    unclipped = measure_step(create_chain(rule="backprop"), 0)
    actual, expected = norms / LIMIT, unclipped / np.linalg.norm(unclipped)
    check_promise(np.allclose(actual, expected, rtol=0.2), f"the stages' norms are {actual}; expected {expected}")
