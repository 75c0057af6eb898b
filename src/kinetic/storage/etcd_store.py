"""The store of a multi-machine run: etcd 3.4 or later, through its JSON gateway.

etcd keeps every revision until it is compacted, and refuses all writes once its quota is full. The client whose swap
gets a multiple of `COMPACTION_INTERVAL_REVISIONS` compacts before its next swap. So compaction keeps pace with the
writes, whichever processes survive, and needs neither a timer nor a designated process.
"""

import random
import ssl
import threading
import time
from base64 import b64decode, b64encode
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any
from urllib.parse import quote

import msgspec
import urllib3

from kinetic.errors import ConfigError, StoreCredentialsError, StoreUnavailableError
from kinetic.network.addresses import format_address, parse_store_url
from kinetic.protocol.host import Guard
from kinetic.storage.etcd_connections import POOL_CLASSES, encode_process_key, parse_process_id
from kinetic.storage.store import GuardError, Record

# Kinetic reads no old revision. These serve other programs that watch the same etcd.
RETAINED_REVISION_COUNT = 30_000
RETAINED_BYTES = 256 << 20  # lowers that count for the large commit records of many replicas
# A prime, so that another program that writes in alternation with the job cannot get every multiple.
COMPACTION_INTERVAL_REVISIONS = 2003
# For a user who may not compact. It is half of etcd's default quota at 4 KiB a revision.
HISTORY_REVISIONS_MAX = 250_000
_LOGIN_TIMEOUT_SECONDS = 60.0
# etcd holds a request until its log has reached the index in the token, so after a restore an old token only times out.
_TOKEN_TIMEOUT_COUNT_MAX = 4
# Requests share a machine's queues with its weights, so their timeout grows with their latency, up to 8 times.
_TIMEOUT_LATENCIES, _LATENCY_DECAY = 8, 0.95
_TRANSACTION_OPERATIONS_MAX = 128  # etcd's default --max-txn-ops
_POOLED_CONNECTIONS_MAX = 8
# The search for a trusted process at one endpoint ends early if all its connections have reached the same one.
_DIRECT_CONNECTIONS_MAX, _BALANCED_CONNECTIONS_MAX = 8, 32
_PROCESS_VALUE = b64encode(b"trusted").decode()

# etcd's error texts. Each of these means that the request had no effect.
_EXPIRED_TOKEN_ERRORS = ("invalid auth token", "revision of auth store is old")
_CREDENTIAL_ERRORS = (
    "authentication failed",
    "authentication is not enabled",
    "user name is empty",
    "CommonName of client",
)
_SIZE_ERRORS = ("request is too large", "larger than max")
_QUOTA_ERROR = "database space exceeded"
_PERMISSION_ERROR = "permission denied"
_COMPACTED_ERROR = "required revision has been compacted"

_Json = dict[str, Any]


class _RequestError(Exception):
    """A request to one member failed. `is_ambiguous` is true if the request may have had an effect."""

    def __init__(self, message: str, *, is_ambiguous: bool) -> None:
        super().__init__(message)
        self.is_ambiguous = is_ambiguous


class _NoGatewayError(_RequestError):
    """The server answers HTTP, but does not serve etcd's JSON gateway."""


class _PermissionDeniedError(StoreCredentialsError):
    """The user is authenticated, but lacks a role that the request needs."""


class _CompactedError(Exception):
    """The revision that the request names has been compacted."""


class EtcdStore:
    """Keys are stored as `/kinetic/v1/<quoted job name>/<key>`. `timeout_seconds` applies to each member tried.

    Methods raise `ConfigError` if etcd rejects the user name, the password or the user's permissions, or if no member
    serves the gateway.
    """

    def __init__(
        self,
        url: str,
        *,
        ca_file: str | None = None,
        certificate_file: str | None = None,
        key_file: str | None = None,
        username: str | None = None,
        password: str | None = None,
        timeout_seconds: float = 1.0,
    ) -> None:
        store_url = parse_store_url(url)
        if (username is None) != (password is None):
            raise ConfigError("The etcd username and password must be set together.")
        if not store_url.uses_tls and (ca_file or certificate_file or key_file):
            raise ConfigError(f"TLS files are set for the store, but its URL {url!r} does not start with etcds://.")
        self._url = url
        # Quoting removes "/" from the job name, so no job's prefix is a prefix of another's.
        self._key_prefix = f"/kinetic/v1/{quote(store_url.job_name, safe='')}/".encode()
        self._login = None if username is None else {"name": username, "password": password}
        self._token: str | None = None
        self._token_timeout_count = 0  # of consecutive requests
        self._login_lock = threading.Lock()
        self._login_timeout = urllib3.Timeout(connect=timeout_seconds, read=_LOGIN_TIMEOUT_SECONDS)
        self._timeout_seconds = timeout_seconds
        self._latency_seconds = 0.0  # a decaying maximum, which a request that times out raises too
        self._has_latency = False
        # Only writes wait for etcd's disk, so reads say nothing about them. The first gets the longest timeout.
        self._write_latency_seconds: float | None = None
        self._value_bytes = 1  # of the largest value that this client has written
        self._is_compaction_due = False
        scheme = "https" if store_url.uses_tls else "http"
        self._endpoints = [f"{scheme}://{format_address(host, port)}" for host, port in store_url.endpoints]
        # Each client has its own order, which spreads clients over members both initially and after a failure.
        random.SystemRandom().shuffle(self._endpoints)
        self._endpoint_index = 0
        self._tls_files = (ca_file, certificate_file, key_file) if store_url.uses_tls else None
        self._tls_contents = self._read_tls_files()
        self._pool = self._create_pool()

    def get_records(self, keys: Sequence[str], *guards: Guard) -> dict[str, Record]:
        records: dict[str, Record] = {}
        for start in range(0, len(keys), _TRANSACTION_OPERATIONS_MAX):
            chunk = keys[start : start + _TRANSACTION_OPERATIONS_MAX]
            records |= self._read_ranges([{"key": self._encode_key(key)} for key in chunk], guards)
        return records

    def list_records(self, prefix: str, *guards: Guard) -> dict[str, Record]:
        start = self._key_prefix + prefix.encode()
        # The byte 0xFF does not occur in UTF-8, so it sorts after every key that has the prefix.
        request = {"key": b64encode(start).decode(), "range_end": b64encode(start + b"\xff").decode()}
        return self._read_ranges([request], guards)

    def swap_record(self, key: str, expected_revision: int, value: bytes, *guards: Guard) -> int | None:
        self._value_bytes = max(self._value_bytes, len(value))
        operation = {"request_put": {"key": self._encode_key(key), "value": b64encode(value).decode()}}
        return self._change_record(key, expected_revision, operation, guards)

    def delete_record(self, key: str, expected_revision: int, *guards: Guard) -> None:
        self._change_record(key, expected_revision, {"request_delete_range": {"key": self._encode_key(key)}}, guards)

    def add_process_key(self, prefix: str, *guards: Guard) -> None:
        operation = {"request_put": {"key": self._encode_key(prefix, is_per_process=True), "value": _PROCESS_VALUE}}
        request = {"compare": self._encode_guards(guards), "success": [operation]}
        if not self._call_cluster("kv/txn", request, is_idempotent=True).get("succeeded"):
            raise GuardError

    def share_process_key(self, prefix: str, *, asks_all: bool) -> bool:
        unlisted_ids: list[str] = []
        listed_endpoints: list[str] = []
        for endpoint in self._endpoints[self._endpoint_index :] + self._endpoints[: self._endpoint_index]:
            with suppress(_RequestError, urllib3.exceptions.HTTPError, ConnectionError):
                if (asks_all or not listed_endpoints) and self._find_listed_process(endpoint, prefix, unlisted_ids):
                    listed_endpoints.append(endpoint)
        if not listed_endpoints:
            if not unlisted_ids:
                raise StoreUnavailableError(f"The store {self._url} is unavailable.")
            return False
        for process_id in set(unlisted_ids):
            operation = {"request_put": {"key": self._encode_key(prefix + process_id), "value": _PROCESS_VALUE}}
            with suppress(_RequestError):
                self._call_listed_process(listed_endpoints[0], prefix, operation)
        self._endpoint_index = self._endpoints.index(listed_endpoints[0])
        return True

    def _find_listed_process(self, endpoint: str, prefix: str, unlisted_ids: list[str]) -> bool:
        """Add the ids of the processes without a key. Behind a load balancer, another connection may reach another."""
        process_ids: set[str] = set()
        for index in range(_BALANCED_CONNECTIONS_MAX):
            if index == _DIRECT_CONNECTIONS_MAX and len(process_ids) == 1:
                break
            if self._call_listed_process(endpoint, prefix, {"request_range": {"key": self._encode_key(prefix)}}):
                return True
            url, headers = f"{endpoint}/metrics", {"Connection": "close"}
            metrics = self._pool.urlopen("GET", url, headers=headers, timeout=self._create_timeout(), redirect=False)
            unlisted_ids.append(parse_process_id(endpoint, metrics))
            process_ids.add(unlisted_ids[-1])
        return False

    def _call_listed_process(self, endpoint: str, prefix: str, operation: _Json) -> bool:
        """Return False if the process at `endpoint` has no key with `prefix`, and so has not executed `operation`."""
        request = {"compare": self._encode_guards([Guard(prefix, b"", is_per_process=True)]), "success": [operation]}
        return bool(self._call_member(endpoint, "kv/txn", request).get("succeeded"))

    def _change_record(self, key: str, expected_revision: int, operation: _Json, guards: Sequence[Guard]) -> int | None:
        if self._is_compaction_due:
            self._is_compaction_due = False  # After a `ConfigError`, the caller can still record the job's failure.
            with suppress(StoreUnavailableError):
                self.compact_history()
        encoded_key = self._encode_key(key)
        # The gateway ignores unknown field names, so a misspelling here would make the write unconditional.
        comparison = {"key": encoded_key, "target": "MOD", "result": "EQUAL", "mod_revision": expected_revision}
        request = {"compare": [comparison, *self._encode_guards(guards)], "success": [operation]}
        response = self._call_cluster("kv/txn", request, is_idempotent=False)
        if not response.get("succeeded"):
            if guards:  # raises if it was a guard's comparison that failed
                self._read_ranges([{"key": encoded_key, "count_only": True}], guards)
            return None
        revision = int(response["header"]["revision"])
        self._is_compaction_due |= revision % COMPACTION_INTERVAL_REVISIONS == 0
        return revision

    def compact_history(self) -> None:
        """Compact the whole etcd key space, down to `RETAINED_REVISION_COUNT` revisions and about `RETAINED_BYTES`.

        Since etcd 3.5.28 that needs the root role. A user without it is accepted only while etcd compacts by itself.
        """
        response = self._call_cluster("kv/range", {"key": self._encode_key("")}, is_idempotent=True)
        revision = int(response["header"]["revision"])
        try:
            with suppress(_CompactedError):
                retained_count = min(RETAINED_REVISION_COUNT, RETAINED_BYTES // self._value_bytes)
                request = {"revision": max(1, revision - retained_count)}
                self._call_cluster("kv/compaction", request, is_idempotent=True)
        except _PermissionDeniedError:
            self._require_server_compaction(revision)

    def close(self) -> None:
        self._pool.clear()

    def _create_pool(self) -> urllib3.PoolManager:
        pool = urllib3.PoolManager(
            num_pools=len(self._endpoints),
            maxsize=_POOLED_CONNECTIONS_MAX,
            retries=False,
            ssl_context=_create_tls_context(*self._tls_files) if self._tls_files else None,
        )
        pool.pool_classes_by_scheme = POOL_CLASSES
        return pool

    def _read_tls_files(self) -> list[bytes]:
        with suppress(OSError):  # `_create_tls_context` reports it
            return [Path(path).read_bytes() for path in self._tls_files or () if path]
        return []

    def _reload_tls_files(self) -> None:
        """Use certificates that were renewed in place. While a renewal is incomplete, the previous ones stay in use."""
        if (contents := self._read_tls_files()) != self._tls_contents:
            with suppress(ConfigError):
                previous_pool, self._pool, self._tls_contents = self._pool, self._create_pool(), contents
                previous_pool.clear()

    def _require_server_compaction(self, revision: int) -> None:
        """etcd does not report its settings, so the only evidence is that an old revision is no longer readable."""
        old_revision = max(1, revision - HISTORY_REVISIONS_MAX)
        try:
            self._call_cluster("kv/range", {"key": self._encode_key(""), "revision": old_revision}, is_idempotent=True)
        except _CompactedError:
            return
        if revision == 1:  # A new etcd has no revision at which the remedy could compact.
            revision = self.swap_record("compaction", 0, b"") or 2
        username = self._login["name"] if self._login else "USER"
        raise ConfigError(
            f"The store {self._url} does not let user {username!r} compact its history, and still holds revision "
            f"{old_revision} of {revision}, so the job would fill etcd's quota. Either run `etcdctl user grant-role "
            f"{username} root`, or restart every etcd member with `--auto-compaction-mode=revision "
            f"--auto-compaction-retention={RETAINED_REVISION_COUNT}` and run `etcdctl compact {revision}` once as root."
        )

    def _encode_key(self, key: str, *, is_per_process: bool = False) -> str:
        data = self._key_prefix + key.encode()
        return encode_process_key(data) if is_per_process else b64encode(data).decode()

    def _encode_guards(self, guards: Sequence[Guard]) -> list[_Json]:
        """etcd compares values bytewise, and every comparison of an absent key's value fails."""
        return [
            {
                "key": self._encode_key(guard.key, is_per_process=guard.is_per_process),
                "target": "VALUE",
                "result": result,
                "value": b64encode(bound).decode(),
            }
            for guard in guards
            for result, bound in (("GREATER", guard.value_prefix), ("LESS", guard.value_prefix + b"\xff"))
        ]

    def _read_ranges(self, ranges: list[_Json], guards: Sequence[Guard]) -> dict[str, Record]:
        request = {"compare": self._encode_guards(guards), "success": [{"request_range": item} for item in ranges]}
        response = self._call_cluster("kv/txn", request, is_idempotent=True)
        if not response.get("succeeded"):
            raise GuardError
        records: dict[str, Record] = {}
        for item in response["responses"]:
            records |= self._decode_records(item["response_range"])
        return records

    def _decode_records(self, range_response: _Json) -> dict[str, Record]:
        return {
            b64decode(item["key"]).removeprefix(self._key_prefix).decode(): Record(
                b64decode(item.get("value", "")), int(item["mod_revision"])
            )
            for item in range_response.get("kvs", ())
        }

    def _call_cluster(self, path: str, request: _Json, *, is_idempotent: bool) -> _Json:
        """A client that has yet to measure the latency repeats a request that timed out, with the longest timeout."""
        started_at = time.monotonic()
        try:
            return self._call_members(path, request, is_idempotent=is_idempotent)
        except StoreUnavailableError:
            if self._has_latency or not is_idempotent or time.monotonic() - started_at < self._timeout_seconds:
                raise
        self._latency_seconds, self._has_latency = self._timeout_seconds, True
        return self._call_members(path, request, is_idempotent=is_idempotent)

    def _call_members(self, path: str, request: _Json, *, is_idempotent: bool) -> _Json:
        """Try each member at most once, starting with the one that answered last."""
        failures, gatewayless_count = [], 0
        first_index = self._endpoint_index
        for offset in range(len(self._endpoints)):
            index = (first_index + offset) % len(self._endpoints)
            try:
                response = self._call_member(self._endpoints[index], path, request)
            except _RequestError as error:
                self._reload_tls_files()
                failures.append(f"{self._endpoints[index]}: {error}")
                gatewayless_count += isinstance(error, _NoGatewayError)
                self._endpoint_index = (index + 1) % len(self._endpoints)
                # Repeating a swap that was applied would report a failed comparison.
                if error.is_ambiguous and not is_idempotent:
                    break
            else:
                self._endpoint_index = index
                return response
        message = f"The store {self._url} is unavailable ({'; '.join(failures)})."
        if gatewayless_count:
            message += (
                " Every member must be etcd 3.4 or later, be named by its client port, and serve the JSON gateway: "
                "one that is started with --config-file needs `enable-grpc-gateway: true` in that file."
            )
        raise (ConfigError if gatewayless_count == len(self._endpoints) else StoreUnavailableError)(message)

    def _call_member(self, endpoint: str, path: str, request: _Json) -> _Json:
        if self._login is None:
            return self._post_request(endpoint, path, request, None)
        if (token := self._token) is not None and self._token_timeout_count < _TOKEN_TIMEOUT_COUNT_MAX:
            try:
                response, self._token_timeout_count = self._post_request(endpoint, path, request, token), 0
                return response
            except _RequestError as error:
                self._token_timeout_count += isinstance(error.__cause__, urllib3.exceptions.ReadTimeoutError)
                if not any(text in str(error) for text in _EXPIRED_TOKEN_ERRORS):
                    raise
        return self._post_request(endpoint, path, request, self._renew_token(endpoint, token))

    def _renew_token(self, endpoint: str, expired_token: str | None) -> str:
        """Log in, unless another thread has already replaced `expired_token`.

        A login costs etcd a bcrypt hash, which it completes even after the client has timed out. If simultaneous logins
        were abandoned and repeated, none would ever succeed. So a login has a long timeout, and a cheap request with
        the normal timeout first excludes a member that is frozen or overloaded.
        """
        with self._login_lock:
            if self._token is None or self._token == expired_token:
                try:
                    self._pool.urlopen("GET", f"{endpoint}/version", timeout=self._create_timeout(), redirect=False)
                    response = self._post_request(endpoint, "auth/authenticate", self._login or {}, None)
                except _NoGatewayError:
                    raise
                except (_RequestError, urllib3.exceptions.HTTPError) as error:
                    raise _RequestError(_describe_request_error(error), is_ambiguous=False) from error
                self._token, self._token_timeout_count = str(response["token"]), 0
            return self._token

    def _create_timeout(self, *, is_write: bool = False) -> urllib3.Timeout:
        """It is no total, which would also count the time that this thread waits for the interpreter lock."""
        write_seconds = (self._write_latency_seconds or self._timeout_seconds) if is_write else 0.0
        seconds = max(self._timeout_seconds, _TIMEOUT_LATENCIES * max(self._latency_seconds, write_seconds))
        return urllib3.Timeout(connect=seconds, read=seconds)

    def _post_request(self, endpoint: str, path: str, request: _Json, token: str | None) -> _Json:
        # With "hasleader", a member that has no leader refuses at once instead of waiting for the timeout.
        headers = {"Content-Type": "application/json", "Grpc-Metadata-Hasleader": "true"}
        if token is not None:
            headers["Authorization"] = token
        is_write = any("request_range" not in operation for operation in request.get("success", ()))
        started_at = time.monotonic()
        try:
            response = self._pool.urlopen(
                "POST",
                f"{endpoint}/v3/{path}",
                body=msgspec.json.encode(request),
                headers=headers,
                redirect=False,
                timeout=self._login_timeout if path == "auth/authenticate" else self._create_timeout(is_write=is_write),
            )
        except urllib3.exceptions.HTTPError as error:
            # The next request may take twice as long as this one did.
            seconds = min(2 * (time.monotonic() - started_at) / _TIMEOUT_LATENCIES, self._timeout_seconds)
            self._latency_seconds = max(seconds, self._latency_seconds)
            # ConnectTimeoutError includes refused connections and failed name resolution.
            is_unsent = isinstance(error, urllib3.exceptions.ConnectTimeoutError)
            raise _RequestError(_describe_request_error(error), is_ambiguous=not is_unsent) from error
        try:
            body = msgspec.json.decode(response.data, type=_Json)
        except (msgspec.DecodeError, UnicodeDecodeError):
            body = {}
        if response.status == 200 and "header" in body:
            seconds = min(time.monotonic() - started_at, self._timeout_seconds)
            self._latency_seconds = max(seconds, _LATENCY_DECAY * self._latency_seconds)
            self._has_latency = True
            if is_write:
                self._write_latency_seconds = max(seconds, _LATENCY_DECAY * (self._write_latency_seconds or 0.0))
            return body
        message = str(body.get("message") or f"HTTP {response.status} {response.data[:200]!r}")
        if response.status == 404 and not body:
            raise _NoGatewayError(f"HTTP 404 for /v3/{path}", is_ambiguous=False)
        if _COMPACTED_ERROR in message and "revision" in request:
            raise _CompactedError(message)
        if any(text in message for text in _SIZE_ERRORS):
            raise ConfigError(f"The store {self._url} refused a request: {message}. Raise etcd's --max-request-bytes.")
        if _QUOTA_ERROR in message:
            raise ConfigError(
                f"The store {self._url} has filled its quota: {message}. Every saved step is intact. Run `etcdctl "
                "compact REVISION` with the current revision, `etcdctl defrag --cluster` and `etcdctl alarm disarm`, "
                "and start the workers again."
            )
        if _PERMISSION_ERROR in message:
            raise _PermissionDeniedError(
                f"The store {self._url} rejected the credentials: {message}. The user needs a role with read and "
                f"write permission for the prefix {self._key_prefix.decode()}."
            )
        if any(text in message for text in _CREDENTIAL_ERRORS):
            raise StoreCredentialsError(f"The store {self._url} rejected the credentials: {message}.")
        raise _RequestError(message, is_ambiguous=True)


def _create_tls_context(ca_file: str | None, certificate_file: str | None, key_file: str | None) -> ssl.SSLContext:
    if key_file and not certificate_file:
        raise ConfigError(f"The store's key_file {key_file!r} is set without a certificate_file.")
    try:
        context = ssl.create_default_context(cafile=ca_file)
    except OSError as error:
        raise ConfigError(f"Cannot load the store's ca_file {ca_file!r}: {error}") from error
    if certificate_file:
        try:
            context.load_cert_chain(certificate_file, key_file, password="")  # An encrypted key must not prompt.
        except OSError as error:
            raise ConfigError(
                f"Cannot load the store's certificate_file {certificate_file!r} and key_file {key_file!r}: {error}"
            ) from error
    return context


def _describe_request_error(error: Exception) -> str:
    """The text of a urllib3 error has the `repr` of its pool or connection."""
    if isinstance(error, urllib3.exceptions.NewConnectionError):
        return f"cannot connect: {getattr(error.__cause__, 'strerror', None) or error.__cause__}"
    if isinstance(error, urllib3.exceptions.TimeoutError):
        return "the request timed out"
    return (
        f"the connection was closed: {error.args[-1]}"
        if isinstance(error, urllib3.exceptions.ProtocolError)
        else str(error)
    )
