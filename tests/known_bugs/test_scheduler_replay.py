"""A new leader's first step in a long job with a user's scheduler."""

import pytest
import torch

from kinetic.backends.pytorch.optimizers.rate_owners import ScheduledOptimizer
from tests.known_bugs.support import PromiseError, check_promise


def count_scheduler_calls(step):
    optimizer, calls = torch.optim.SGD([torch.nn.Parameter(torch.ones(1))], lr=1.0), []
    scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda index: calls.append(index) or 1 / (1 + index))
    ScheduledOptimizer(optimizer, [scheduler]).advance_schedulers(step)
    assert optimizer.param_groups[0]["lr"] == 1 / (1 + step)
    return len(calls)


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 1110: a new leader replays its scheduler from step 0")
def test_cost_of_a_new_leader_is_independent_of_the_step():
    early_count, late_count = count_scheduler_calls(100), count_scheduler_calls(10_000)
    check_promise(late_count <= 2 * early_count, f"{late_count} calls at step 10,000, and {early_count} at step 100")
