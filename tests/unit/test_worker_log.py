"""A worker's log on a disk that hangs, and the records of libraries that it omits."""

import asyncio
import gc
import json
import logging
import socket
import ssl
import threading
from logging.handlers import RotatingFileHandler

import pytest
import urllib3
import uvloop

from kinetic.worker.logs import LOG_NAME, configure_logging


def test_logging_returns_while_a_write_hangs_and_loses_no_record(tmp_path, monkeypatch):
    is_responsive, wait_results, emit = threading.Event(), [], RotatingFileHandler.emit
    written = threading.Semaphore(0)

    def emit_when_responsive(handler, record):
        wait_results.append(is_responsive.wait(10))
        emit(handler, record)
        written.release()

    monkeypatch.setattr(RotatingFileHandler, "emit", emit_when_responsive)
    monkeypatch.setattr(logging, "raiseExceptions", True)
    logger = logging.Logger(__name__)
    monkeypatch.setattr(logging, "basicConfig", lambda handlers, **_: logger.handlers.extend(handlers))
    configure_logging(tmp_path, uses_stderr=False)
    for index in range(2):
        logger.warning("record %d", index)
    is_responsive.set()
    assert written.acquire(timeout=60) and written.acquire(timeout=60)
    logger.handlers[0].close()
    assert wait_results == [True, True]
    lines = (tmp_path / LOG_NAME).read_text().splitlines()
    assert [json.loads(line)["message"] for line in lines] == ["record 0", "record 1"]


async def cancel_handshakes():
    """Cancel a TLS dial at each of its first iterations, after the peer has closed its end."""
    loop, context = asyncio.get_running_loop(), ssl.create_default_context()
    context.check_hostname = False
    for iteration_count in range(6):
        dialer, acceptor = socket.socketpair()
        with dialer, acceptor:
            acceptor.shutdown(socket.SHUT_WR)
            dial = loop.create_connection(asyncio.Protocol, sock=dialer, ssl=context, server_hostname="")
            task = loop.create_task(dial)
            for _ in range(iteration_count):
                await asyncio.sleep(0)
            task.cancel()
            await asyncio.gather(task, return_exceptions=True)


def overfill_connection_pool():
    urllib3.HTTPConnectionPool("127.0.0.1")._put_conn(None)


def drop_failed_future():
    loop = asyncio.new_event_loop()
    loop.create_future().set_exception(ConnectionResetError())
    loop.close()


@pytest.mark.parametrize(
    ("emit_records", "is_logged"),
    [(lambda: uvloop.run(cancel_handshakes()), False), (overfill_connection_pool, False), (drop_failed_future, True)],
)
def test_log_omits_only_the_harmless_errors_of_libraries(tmp_path, monkeypatch, caplog, emit_records, is_logged):
    """Bug 1202."""
    logger = logging.Logger(__name__)
    monkeypatch.setattr(logging, "raiseExceptions", True)
    monkeypatch.setattr(logging, "basicConfig", lambda handlers, **_: logger.handlers.extend(handlers))
    configure_logging(tmp_path, uses_stderr=False)
    gc.collect()
    caplog.clear()
    emit_records()
    gc.collect()
    assert caplog.records
    assert any(map(logger.handlers[0].filter, caplog.records)) == is_logged
    logger.handlers[0].close()
