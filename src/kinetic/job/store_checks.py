"""Detects damaged records in a run directory's store, whose files have no checksums."""

from collections.abc import Callable
from pathlib import Path

import msgspec

from kinetic.errors import DataError
from kinetic.job.access import STORE_NAME
from kinetic.job.record import decode_job
from kinetic.protocol.records import (
    COMMIT_RECORD_PREFIX,
    CONTROL_KEY,
    JOB_KEY,
    WORKER_PREFIX,
    CommitRecord,
    Control,
    WorkerRecord,
)
from kinetic.protocol.recovery.state import STATE_KEY, RecoveryState
from kinetic.protocol.roster import DISK_PREFIX, ROSTER_KEY, RosterRecord
from kinetic.storage.embedded_store import get_key_directory
from kinetic.storage.store import Store

_DECODERS: dict[str, Callable[[bytes], object]] = {  # by the prefix of a key
    CONTROL_KEY: msgspec.msgpack.Decoder(Control).decode,
    COMMIT_RECORD_PREFIX: msgspec.msgpack.Decoder(CommitRecord).decode,
    WORKER_PREFIX: msgspec.msgpack.Decoder(WorkerRecord).decode,
    STATE_KEY: msgspec.json.Decoder(RecoveryState).decode,
    ROSTER_KEY: msgspec.json.Decoder(RosterRecord).decode,
    DISK_PREFIX: bytes.decode,
    "recovery/": msgspec.json.decode,
    "": msgspec.msgpack.decode,
}


def require_decodable_records(store: Store, run_directory: Path) -> None:
    """The job record is first, since its format version covers the others."""
    for key, record in sorted(store.list_records("").items(), key=lambda item: item[0] != JOB_KEY):
        try:
            if key == JOB_KEY:
                decode_job(record.value, _describe_record(run_directory, key))
            else:
                next(decode for prefix, decode in _DECODERS.items() if key.startswith(prefix))(record.value)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise DataError(
                f"{_describe_record(run_directory, key)} is damaged ({type(error).__name__}: {error}). Move it out of "
                "the run directory and run `kinetic train`, which rebuilds what the run needs of it."
            ) from error


def _describe_record(run_directory: Path, key: str) -> str:
    return f"the record in {get_key_directory(run_directory / STORE_NAME, key)}"
