"""When a disk counts as low on space."""

import asyncio
import errno
import shutil
from types import SimpleNamespace

import pytest

from kinetic.storage.space import SpaceMonitor


def test_disk_is_low_while_its_reserve_is_in_use(tmp_path, monkeypatch):
    monitor, usage = SpaceMonitor(tmp_path), SimpleNamespace(total=1000, free=249)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)

    async def observe_changes():
        task = asyncio.create_task(monitor.measure_periodically(0.001))
        while not monitor.is_low:
            await asyncio.sleep(0.001)
        usage.free = 250
        while monitor.is_low:
            await asyncio.sleep(0.001)
        task.cancel()

    asyncio.run(asyncio.wait_for(observe_changes(), 60))


@pytest.mark.parametrize(("code", "expected"), [(errno.ENOSPC, True), (errno.EDQUOT, True), (errno.EIO, False)])
def test_disk_is_low_after_a_write_has_found_no_space(tmp_path, code, expected):
    monitor = SpaceMonitor(tmp_path)
    with pytest.raises(OSError, match="write failed"), monitor.record_write_errors():
        raise OSError(code, "write failed")
    assert monitor.is_low == expected
