"""A sender's choice of receivers, with links that only record their messages."""

from collections import defaultdict
from unittest.mock import Mock

from kinetic.protocol.context import Context, ignore_event
from kinetic.protocol.ledger import EMPTY_IDS
from kinetic.protocol.messages import Forward, Route
from kinetic.protocol.replica.attempt import Attempt
from kinetic.protocol.replica.outbox import Outbox
from kinetic.protocol.routing import Routing
from tests.simulation.scenario import create_scenario


def test_batch_of_a_stalled_receiver_waits_if_the_same_table_removes_the_last_ready_one():
    """Bug 1204."""
    links = defaultdict(Mock)
    host = Mock(now=0.0, open_link=links.__getitem__)
    outbox = Outbox(
        Context(create_scenario().plan, 0, Mock(), host, Mock(), Mock()),
        on_gradient=ignore_event,
        on_complete=ignore_event,
        on_lost=lambda attempt: outbox.submit_attempt(attempt),
        on_lag_change=ignore_event,
    )

    def announce_table(sender, number, addresses, stalled=()):
        """The first address gets every batch."""
        routing = Routing((1, number), addresses, (4,) * len(addresses), 4, (), stalled, EMPTY_IDS)
        links[sender].on_message(Route(routing, False, False))

    outbox.set_members(0, ["dead"], ["first", "second"], skips_steps=False)
    links["dead"].on_close()
    announce_table("first", 1, ("first",))
    outbox.submit_attempt(attempt := Attempt(0, 0, (), 1))
    announce_table("second", 2, ("second",))
    announce_table("first", 2, ("second",))
    announce_table("second", 3, ("dead", "first"), stalled=("first",))
    assert len(outbox) == 1 and not outbox.is_connected
    announce_table("second", 4, ("second",))
    message = links["second"].send.call_args.args[0]
    assert isinstance(message, Forward) and message.ticket == attempt.ticket and not len(outbox)
