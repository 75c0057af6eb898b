"""The coordination store: a small linearizable map with compare-and-swap."""

from collections.abc import Sequence
from typing import NamedTuple, Protocol

from kinetic.protocol.host import Guard


class Record(NamedTuple):
    value: bytes
    revision: int  # positive, and larger after every write of the key


class GuardError(Exception):
    """A request's `Guard` does not hold, so the request had no effect."""


class Store(Protocol):
    """Blocking and thread-safe. Every method raises `StoreUnavailableError` when the store does not answer."""

    def get_records(self, keys: Sequence[str]) -> dict[str, Record]:
        """Return those of `keys` that exist. Each record is read linearizably; together they are not a snapshot."""

    def list_records(self, prefix: str) -> dict[str, Record]: ...

    def swap_record(self, key: str, expected_revision: int, value: bytes, *guards: Guard) -> int | None:
        """Durably write `value` if the key's revision is `expected_revision` (0: absent).

        Return the new revision, or None if the comparison failed or one of `guards` does not hold.
        """

    def delete_record(self, key: str, expected_revision: int) -> None:
        """Delete `key` if its revision is `expected_revision`. It only frees space, so a store may keep the key."""

    def compact_history(self) -> None:
        """Discard old revisions, or raise `ConfigError` with the remedy if the history would grow without bound.

        A launcher calls this once, before it joins a job. From then on `swap_record` bounds the history by itself.
        """

    def close(self) -> None: ...


class GuardedStore(Store, Protocol):
    """A `Store` whose requests raise `GuardError` unless all `guards` hold in the process that executes them."""

    def get_records(self, keys: Sequence[str], *guards: Guard) -> dict[str, Record]: ...

    def list_records(self, prefix: str, *guards: Guard) -> dict[str, Record]: ...

    def delete_record(self, key: str, expected_revision: int, *guards: Guard) -> None: ...

    def add_process_key(self, prefix: str, *guards: Guard) -> None:
        """Make a per-process `Guard` with the key `prefix` hold in the process that executes this request."""

    def share_process_key(self, prefix: str, *, asks_all: bool) -> bool:
        """Return whether any process has its key with `prefix`. If so, add the others' keys through that process.

        A process that does not replicate that one's data never sees its key. Unless `asks_all`, the search ends at
        the first process that has its key.
        """
