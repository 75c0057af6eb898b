"""Write a shard directory so that it is either complete or not a data set at all."""

import fcntl
import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np
from numpy.typing import NDArray

from kinetic.data.metadata import METADATA_NAME
from kinetic.data.prepare.invalid_clips import REPORT_NAME
from kinetic.errors import DataError

STAGING_NAME = ".kinetic-partial"
STAGING_SUFFIX = ".partial"
NORMALIZE_ROWS = 16384


def get_staging_path(staging_directory: Path, name: str) -> Path:
    """The suffix keeps a leftover staging directory from being read as a data set."""
    return staging_directory / (name + STAGING_SUFFIX)


@contextmanager
def stage_output(output_directory: Path) -> Iterator[Path]:
    """Yield a staging directory, and move its entries into `output_directory` if the block succeeds.

    The staging directory is inside `output_directory`, which may be a mount point. `train` is moved last, and no
    reader accepts a directory without it.
    """
    is_created = not output_directory.exists()
    staging_directory = output_directory / STAGING_NAME
    output_directory.mkdir(parents=True, exist_ok=True)
    descriptor = os.open(output_directory, os.O_RDONLY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise DataError(f"another prepare command is writing to {output_directory}") from error
        if any(path.name not in (STAGING_NAME, "lost+found") for path in output_directory.iterdir()):
            raise DataError(f"the output directory {output_directory} is not empty; remove it or choose another")
        shutil.rmtree(staging_directory, ignore_errors=True)  # left by a killed run
        staging_directory.mkdir()
        try:
            yield staging_directory
            for path in staging_directory.rglob("*"):
                _sync_path(path)
            report_names = [REPORT_NAME] if get_staging_path(staging_directory, REPORT_NAME).exists() else []
            for name in (*report_names, METADATA_NAME, "validation", "train"):
                get_staging_path(staging_directory, name).rename(output_directory / name)
                os.fsync(descriptor)
        finally:
            shutil.rmtree(staging_directory, ignore_errors=True)
            if is_created:
                with suppress(OSError):  # succeeds only if nothing was published
                    output_directory.rmdir()
    finally:
        os.close(descriptor)


def _sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


class ArrayWriter:
    """Append rows to an .npy file. NumPy pads the header, so it can be rewritten with the final row count."""

    def __init__(self, file: BinaryIO) -> None:
        self._file = file
        self._header: dict[str, Any] = {}
        self.row_count = 0

    def append_rows(self, rows: NDArray[Any]) -> None:
        if not self._header:
            self._header = np.lib.format.header_data_from_array_1_0(rows) | {"fortran_order": False}
            np.lib.format.write_array_header_1_0(self._file, self._header)
        self._file.write(rows.tobytes())
        self.row_count += len(rows)

    def finish_header(self) -> None:
        self._file.seek(0)
        shape = (self.row_count, *self._header["shape"][1:])
        np.lib.format.write_array_header_1_0(self._file, self._header | {"shape": shape})


def normalize_features(path: Path, mean: NDArray[np.float32], deviation: NDArray[np.float32]) -> None:
    with path.open("r+b") as file:
        np.lib.format.read_magic(file)
        np.lib.format.read_array_header_1_0(file)
        while data := file.read(NORMALIZE_ROWS * mean.nbytes):
            file.seek(-len(data), os.SEEK_CUR)
            file.write(((np.frombuffer(data, np.float32).reshape(-1, len(mean)) - mean) / deviation).tobytes())
