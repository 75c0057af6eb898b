"""Open bugs of the default learning rule."""

import pytest

from tests.known_bugs.support import PromiseError, check_promise
from tests.learning_support import train_chain
from tests.unit.test_fine_tuning_steps import create_chain


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bugs 308 and 357: a pretrained stage stops in an outage")
def test_pretrained_stage_trains_through_an_outage():
    chain = train_chain(create_chain(learning_rate=1e-3).model, 150, 2, total_steps=10_000)
    limit = chain.optimizers[0].get_lead_limit()
    check_promise(limit.covers_outage, f"the stage waits after {limit.steps} steps")
