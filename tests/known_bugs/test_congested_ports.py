"""Open bugs of healthy machines whose switch ports are congested."""

import pytest

from tests.known_bugs.support import PromiseError, check_promise
from tests.unit.test_packet_loss import list_verdicts


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 1441: congestion of a slow port counts as a fault")
def test_machine_that_congests_a_slow_port_gets_no_verdict():
    """Host 0 receives 1,600 segments a second, or 20 Mbit/s. At 5 times that rate, the same loss causes no verdict."""
    verdicts = list_verdicts(3, lambda now, _, target: 0.1 * (now >= 10 and target == 0), busy_count=100)
    check_promise(not any(verdicts), f"the hosts {set().union(*verdicts)} count as lossy")
