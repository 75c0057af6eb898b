"""Identifies the file `model.initial_weights`, which a run needs only until every stage has a saved version."""

import hashlib
import os
from pathlib import Path

from msgspec import Struct


class FileIdentity(Struct, frozen=True):
    sha256: str
    signature: str  # the metadata of the file that was hashed


def identify_file(path: str | None, expected: FileIdentity | None) -> FileIdentity | None:
    """Return None if `path` is not a readable file, or its SHA-256 differs from that of `expected`.

    A file with the metadata of `expected` is not hashed again.
    """
    try:
        if not path or not Path(path).is_file():
            return None
        with Path(path).open("rb") as file:
            status = os.fstat(file.fileno())
            signature = f"{status.st_dev}:{status.st_ino}:{status.st_size}:{status.st_mtime_ns}:{status.st_ctime_ns}"
            if expected and expected.signature == signature:
                return expected
            identity = FileIdentity(hashlib.file_digest(file, "sha256").hexdigest(), signature)
    except OSError:
        return None
    return identity if not expected or identity.sha256 == expected.sha256 else None


def describe_missing_file(path: str | None) -> str:
    return f"model.initial_weights is missing at {path}, or is not the file from which this run was started"
