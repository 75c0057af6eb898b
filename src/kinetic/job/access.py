"""How a process reaches a run: its store, and the credentials of its links."""

import os
import secrets
from collections.abc import Callable
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from kinetic.config import ClusterSettings
from kinetic.errors import ConfigError
from kinetic.job.record import Job
from kinetic.network.credentials import TlsContexts, load_tls_contexts
from kinetic.network.echo import EchoReply, EchoRequest
from kinetic.network.network import Network
from kinetic.protocol.host import Link
from kinetic.protocol.messages import Message
from kinetic.protocol.records import CONTROL_KEY, EARLIER_RELEASE_FAILURE, Control
from kinetic.storage.embedded_store import open_embedded_store
from kinetic.storage.store import GuardedStore, Store
from kinetic.storage.transfer import TransferMessage

STORE_NAME = "store"
SECRET_NAME = "secret"
WORKERS_NAME = "workers"
_STOP_ID_PREFIX = "stops/"
_FAILURE_PART_LENGTH = 16_000  # characters kept from each end of a failure's text


class Access(Struct, frozen=True):
    cluster: ClusterSettings
    run_directory: str | None = None  # for a run on one machine

    def open_store(self) -> GuardedStore:
        cluster = self.cluster
        if self.run_directory:
            return open_embedded_store(Path(self.run_directory, STORE_NAME))
        if not cluster.store:
            raise ConfigError("the job file has no cluster.store; for a run on one machine, name its run directory")
        from kinetic.storage.etcd_store import EtcdStore  # the HTTP client costs memory in every local worker

        return EtcdStore(
            cluster.store,
            ca_file=cluster.store_ca_file,
            certificate_file=cluster.store_certificate_file,
            key_file=cluster.store_key_file,
            username=cluster.store_username,
            password=os.environ.get("KINETIC_STORE_PASSWORD") if cluster.store_username else None,
        )

    def load_tls(self) -> TlsContexts | None:
        if self.run_directory:
            return None
        if not self.cluster.credentials:
            raise ConfigError("cluster.store needs cluster.credentials; create them with `kinetic credentials DIR`")
        return load_tls_contexts(Path(self.cluster.credentials))

    def create_network(
        self,
        job: Job,
        on_link: Callable[[Link, Message], None],
        on_event: Callable[[], None],
        on_error: Callable[[Exception], None],
    ) -> Network:
        return Network(
            message_type=Message | TransferMessage | EchoRequest | EchoReply,
            run_id=job.run_id,
            resume_id=job.resume_id,
            secret=Path(self.run_directory, SECRET_NAME).read_bytes() if self.run_directory else None,
            tls=self.load_tls(),
            failure_timeout_seconds=job.plan.failure_timeout_seconds,
            on_link=on_link,
            on_event=on_event,
            on_error=on_error,
        )


def read_control(store: Store) -> tuple[Control, int]:
    """Return the control record and its revision."""
    record = store.get_records([CONTROL_KEY]).get(CONTROL_KEY)
    return (msgspec.msgpack.decode(record.value, type=Control), record.revision) if record else (Control(), 0)


def update_control(store: Store, update: Callable[[Control], Control]) -> Control:
    while True:
        control, revision = read_control(store)
        updated = update(control)
        if updated.failure and updated.failure != control.failure:
            updated = replace(updated, failure=_truncate_failure(updated.failure))
        if updated == control or store.swap_record(CONTROL_KEY, revision, _encode_control(updated)):
            return updated


def add_stop_id(store: Store) -> None:
    """Record a request to stop, so that a job record shows whether its resume has followed that request."""
    store.swap_record(_STOP_ID_PREFIX + secrets.token_hex(8), 0, b"1")


def read_stop_ids(store: Store) -> set[str]:
    return {key.removeprefix(_STOP_ID_PREFIX) for key in store.list_records(_STOP_ID_PREFIX)}


def _encode_control(control: Control) -> bytes:
    failure = control.failure or (EARLIER_RELEASE_FAILURE if control.fences_earlier_releases else None)
    return msgspec.msgpack.encode(msgspec.structs.asdict(control) | {"failure": failure})


def _truncate_failure(text: str) -> str:
    """Return `text` within etcd's request limit, and without the surrogates of an undecodable file name."""
    text = text.encode(errors="backslashreplace").decode()
    if (omitted_count := len(text) - 2 * _FAILURE_PART_LENGTH) <= 0:
        return text
    return f"{text[:_FAILURE_PART_LENGTH]} [{omitted_count:,} characters omitted] {text[-_FAILURE_PART_LENGTH:]}"
