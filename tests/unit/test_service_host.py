import asyncio
from types import SimpleNamespace

from kinetic.protocol.records import Roster
from kinetic.worker.service_host import ServiceHost


class DirectHost(ServiceHost):
    def _deliver_event(self, function, *arguments):
        function(*arguments)

    def _handle_error(self, error):
        raise error


def test_roster_write_fails_if_the_link_stays_open_without_a_reply():
    """A pass that holds the interpreter lock does that, and no disk could join the roster meanwhile."""

    async def write_roster():
        versions = SimpleNamespace(write_roster=lambda *_: asyncio.Future())
        host, result = DirectHost(SimpleNamespace(failure_timeout_seconds=0.01), None, versions), asyncio.Future()
        host.write_roster("address", Roster(), result.set_result)
        return await asyncio.wait_for(result, 10)

    assert asyncio.run(write_roster()) is None
