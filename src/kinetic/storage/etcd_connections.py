"""HTTP connections that know which etcd process they reach, so that a request can name that process in a key.

A restored etcd keeps its cluster id and can reuse its raft indices and revisions, but it runs in a new process. The
start time in `/metrics` identifies a process without a login, and a connection never outlasts its process.
"""

import re
from base64 import b64decode, b64encode
from typing import Any

from urllib3 import BaseHTTPResponse, HTTPConnectionPool, HTTPSConnectionPool
from urllib3.connection import HTTPConnection, HTTPSConnection

from kinetic.errors import ConfigError

_PROCESS_KEY_PATTERN = re.compile(rb'"key":"@([^"]*)"')  # Base64 has no "@".
_METRIC_PATTERNS = (rb'^etcd_server_id\{server_id="(\w+)"', rb"^process_start_time_seconds (\S+)")


def encode_process_key(prefix: bytes) -> str:
    """Return a placeholder for a request's "key", which the connection replaces with `prefix` and its process's id."""
    return f"@{b64encode(prefix).decode()}"


def parse_process_id(endpoint: str, metrics: BaseHTTPResponse) -> str:
    matches = [re.search(pattern, metrics.data, re.MULTILINE) for pattern in _METRIC_PATTERNS]
    if metrics.status in (200, 404) and not matches[1]:
        raise ConfigError(
            f"The store's member {endpoint} does not report process_start_time_seconds at /metrics, without which a "
            "restored store cannot be told from a running one. Name each member of an etcd on Linux by its client port."
        )
    if not all(matches):  # It is starting or shutting down.
        raise ConnectionError(f"HTTP {metrics.status} for /metrics, without the member's id")
    return "-".join(match[1].decode() for match in matches if match)


class _Connection(HTTPConnection):
    _identified_socket: object = None
    _process_id = b""

    def request(self, method: str, url: str, body: Any = None, *arguments: Any, **options: Any) -> None:
        if body and _PROCESS_KEY_PATTERN.search(body):
            if self.sock is None or self.sock is not self._identified_socket:
                super().request("GET", "/metrics")
                self._process_id = parse_process_id(f"{self.host}:{self.port}", self.getresponse()).encode()
                if self.sock is None:  # The next request would connect again, possibly to another process.
                    raise ConnectionError("the member has closed the connection")
                self._identified_socket = self.sock
            body = _PROCESS_KEY_PATTERN.sub(self._complete_key, body)
        super().request(method, url, body, *arguments, **options)

    def _complete_key(self, match: re.Match[bytes]) -> bytes:
        return b'"key":"%s"' % b64encode(b64decode(match[1]) + self._process_id)


class _TlsConnection(_Connection, HTTPSConnection):
    pass


class _Pool(HTTPConnectionPool):
    ConnectionCls = _Connection


class _TlsPool(HTTPSConnectionPool):
    ConnectionCls = _TlsConnection


POOL_CLASSES = {"http": _Pool, "https": _TlsPool}
