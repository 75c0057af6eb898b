"""A worker's log on a disk that hangs."""

import json
import logging
import threading
from logging.handlers import RotatingFileHandler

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
