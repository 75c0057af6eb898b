"""A worker's structured log: JSON Lines in its data directory, with a bounded size."""

import json
import logging
import os
import threading
import traceback
from logging.handlers import RotatingFileHandler
from pathlib import Path
from queue import SimpleQueue

LOG_NAME = "log.jsonl"
_LOG_BYTES_MAX = 2 << 20
_QUEUED_LINES_MAX = 10_000
_FLUSH_TIMEOUT_SECONDS = 2.0


class _JsonFormatter(logging.Formatter):
    def format(self, record: logging.LogRecord) -> str:
        fields = {"time": round(record.created, 3), "level": record.levelname.lower(), "pid": record.process}
        return json.dumps({**fields, "source": record.name, "message": super().format(record)})


def _is_harmless(record: logging.LogRecord) -> bool:
    """Return whether a library reports something routine as a warning or an error.

    uvloop never retrieves the result of a TLS handshake that is cancelled as it starts. urllib3 closes the connections
    beyond its pool's size, which the store's threads of several standbys exceed.
    """
    if record.name == "asyncio" and record.exc_info and isinstance(record.exc_info[1], ConnectionError):
        frames = traceback.walk_tb(record.exc_info[2])
        return any(frame.f_code.co_name.endswith("SSLProtocol._on_handshake_complete") for frame, _ in frames)
    return record.name == "urllib3.connectionpool" and record.getMessage().startswith("Connection pool is full")


class _BackgroundHandler(logging.Handler):
    """Writes to `target` on a thread, so that a hung disk blocks no caller. A full queue drops further records.

    Unlike `QueueListener`, it flushes with a timeout and also works in a forked child.
    """

    def __init__(self, target: logging.Handler) -> None:
        super().__init__()
        self.setFormatter(_JsonFormatter())
        self.addFilter(lambda record: not _is_harmless(record))
        self._target, self._pid = target, os.getpid()
        self._queue: SimpleQueue[logging.LogRecord | threading.Event] = SimpleQueue()
        threading.Thread(target=self._write_records, name="log", daemon=True).start()

    def emit(self, record: logging.LogRecord) -> None:
        try:
            formatted = logging.makeLogRecord({"msg": self.format(record)})
        except Exception:
            self.handleError(record)
            return
        if os.getpid() != self._pid:
            self._target.handle(formatted)
        elif self._queue.qsize() < _QUEUED_LINES_MAX:
            self._queue.put(formatted)

    def flush(self) -> None:
        if os.getpid() == self._pid:
            self._queue.put(is_written := threading.Event())
            is_written.wait(_FLUSH_TIMEOUT_SECONDS)

    def close(self) -> None:
        self._target.close()
        super().close()

    def _write_records(self) -> None:
        while True:
            if isinstance(item := self._queue.get(), threading.Event):
                item.set()
            else:
                self._target.handle(item)


def flush_logs() -> None:
    for handler in logging.getLogger().handlers:
        handler.flush()


def configure_logging(data_directory: Path, *, uses_stderr: bool) -> None:
    handlers: list[logging.Handler] = [RotatingFileHandler(data_directory / LOG_NAME, "a", _LOG_BYTES_MAX, 1)]
    if uses_stderr:
        handlers.append(logging.StreamHandler())
    logging.raiseExceptions = False  # a full disk must not flood stderr
    logging.basicConfig(level=logging.INFO, handlers=list(map(_BackgroundHandler, handlers)), force=True)
