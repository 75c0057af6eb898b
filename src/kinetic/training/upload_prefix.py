"""A run's prefix in object storage: `run-id`, the checkpoints, and the links `latest` and `best`.

A periodic checkpoint's name ends in its digest, so a monitor on a new machine overwrites none. Every method raises if a
request fails, so None always means that the store has no such object.
"""

import re
from pathlib import Path

import msgspec
from msgspec import Struct
from upath import UPath

from kinetic.errors import ConfigError, FileAccessError
from kinetic.job.record import Job
from kinetic.paths import parse_location
from kinetic.storage import object_storage
from kinetic.storage.checkpoint_format import MANIFEST_NAME, Checkpoint
from kinetic.storage.files import FileWriter
from kinetic.storage.object_storage import FILE_NAMES, has_all_files, hash_parts, list_objects, read_chunks, read_text
from kinetic.training.retention import UPLOAD_NAME_PATTERN
from kinetic.training.scores import BEST_NAME, FINAL_NAME

LATEST_NAME = "latest"
_RUN_ID_NAME = "run-id"
_TARGET_PATTERN = re.compile(rf"{UPLOAD_NAME_PATTERN.pattern}|{FINAL_NAME}|superseded-[0-9a-f]{{8}}")


class ManifestSummary(Struct, frozen=True):
    sha256: str
    microbatch_count: int
    files: dict[str, str]

    @property
    def periodic_name(self) -> str:
        """The name of a periodic checkpoint with this manifest. It also identifies the contents of `final`."""
        return f"microbatch-{self.microbatch_count:012d}-{self.sha256[:8]}"


def open_upload_prefix(url: str | None, job: Job | None) -> UPath | None:
    """Refuse a prefix that holds anything but the uploads of the run of `job`."""
    if url is None:
        return None
    if isinstance(prefix := parse_location("upload_url", url), Path):
        raise ConfigError(f"upload_url is {url!r}; expected a URL such as s3://bucket/prefix")
    _is_claimed(prefix, job.run_id if job else None)
    return prefix


def _is_claimed(prefix: UPath, run_id: str | None) -> bool:
    """Return False if `prefix` is empty. Raise `ConfigError` if it does not belong to `run_id`."""
    names = list_objects(prefix)
    if names and (_RUN_ID_NAME not in names or read_text(prefix / _RUN_ID_NAME) != run_id):
        raise ConfigError(f"{prefix} is not empty, and was not written by this run; upload to another prefix")
    return bool(names)


class UploadPrefix:
    def __init__(self, path: UPath, run_id: str) -> None:
        self.path, self._run_id = path, run_id
        self._cache = object_storage.HashCache()
        self._link_entries: dict[str, object_storage.ObjectInfo | None] = {}  # as listed before each link was last read
        self._written_names: set[str] = set()  # since `abort_incomplete_uploads` has last succeeded
        self._has_aborted_uploads = False

    def claim_prefix(self) -> None:
        """Raise `ConfigError` unless the prefix is empty or this run's. Of two runs that start together, one fails."""
        if not _is_claimed(self.path, self._run_id):
            object_storage.swap_text(self.path / _RUN_ID_NAME, self._run_id, None)
            _is_claimed(self.path, self._run_id)

    def list_periodic_names(self) -> list[str]:
        """Return them by microbatch count, including unfinished uploads."""
        return sorted(filter(UPLOAD_NAME_PATTERN.fullmatch, list_objects(self.path)))

    def read_link(self, link_name: str) -> str | None:
        self._link_entries[link_name] = entry = list_objects(self.path).get(link_name)
        name = read_text(self.path / link_name) if entry else ""
        return name if _TARGET_PATTERN.fullmatch(name) else None

    def write_link(self, link_name: str, name: str) -> None:
        """Raise `FileAccessError` if the link has changed since `read_link`."""
        if object_storage.swap_text(self.path / link_name, name, self._link_entries[link_name]).strip() != name.strip():
            raise FileAccessError(f"another process has changed {self.path / link_name}")

    def has_checkpoint(self, name: str) -> bool:
        return has_all_files(list_objects(self.path / name))

    def read_summary(self, name: str | None) -> ManifestSummary | None:
        """Return None unless the checkpoint `name` has all its files and a valid manifest."""
        return self._read_manifest(name) if name and self.has_checkpoint(name) else None

    def is_intact(self, name: str) -> bool:
        summary = self.read_summary(name)
        return summary is not None and self._cache.read_hashes(self.path / name, summary.files) == summary.files

    def upload_checkpoint(self, source: Path, name: str) -> None:
        """Write the files that are missing or different. Raise `DataError` if one is needed and `source` is damaged."""
        checkpoint, target = Checkpoint(source, is_lazy=True), self.path / name
        expected = {
            item: checkpoint.manifest.files.get(item) or hash_parts(read_chunks(source / item))
            for item in FILE_NAMES
            if item in checkpoint.manifest.files or (source / item).exists()
        }
        if (stored := self._cache.read_hashes(target, expected)) == expected:
            return
        checkpoint.verify_files()
        self._written_names.add(name)
        if name == FINAL_NAME and stored.get(MANIFEST_NAME) not in (None, expected[MANIFEST_NAME]):
            self._preserve_final(checkpoint.digest)
        files = [(item, read_chunks(source / item)) for item in expected if stored.get(item) != expected[item]]
        object_storage.upload_files(target, files, overwrite=True, cache=self._cache)
        if self._cache.read_hashes(target, expected) != expected:
            raise FileAccessError(f"{target} or {source} has changed during the upload")

    def download_checkpoint(self, name: str, directory: Path) -> None:
        """Raise `DataError` if it is damaged."""
        directory.mkdir(parents=True)
        for item in list_objects(self.path / name).keys() & set(FILE_NAMES):
            with FileWriter(directory / item) as writer:
                for chunk in read_chunks(self.path / name / item):
                    writer.write(chunk)
                writer.commit()
        Checkpoint(directory)

    def delete_checkpoint(self, name: str) -> None:
        object_storage.delete_checkpoint(self.path / name)
        self._cache.remove_prefix(self.path / name)

    def abort_incomplete_uploads(self) -> None:
        """Abort those of the checkpoints that this process has written, and the first time those of earlier monitors.

        A running monitor repeats an aborted upload. If each call aborted all, two monitors might never finish one.
        """

        def is_selected(name: str) -> bool:
            return name in self._written_names if self._has_aborted_uploads else bool(_TARGET_PATTERN.fullmatch(name))

        is_due = self._written_names or not self._has_aborted_uploads
        if is_due and object_storage.abort_multipart_uploads(self.path, is_selected):
            self._written_names, self._has_aborted_uploads = set(), True

    def _read_manifest(self, name: str) -> ManifestSummary | None:
        try:
            return msgspec.json.decode(read_text(self.path / name / MANIFEST_NAME), type=ManifestSummary)
        except msgspec.DecodeError:
            return None

    def _preserve_final(self, new_digest: str) -> None:
        """Copy a `final` whose steps a rollback has undone, and move the links to the copy before it is overwritten."""
        summary, source = self._read_manifest(FINAL_NAME), self.path / FINAL_NAME
        if not summary or summary.sha256 == new_digest:
            return
        name = f"superseded-{summary.sha256[:8]}"
        if not self.is_intact(name):  # Otherwise `final` may already be partly overwritten.
            stored = self._cache.read_hashes(source, FILE_NAMES)
            names = [item for item in FILE_NAMES if item in stored and summary.files.get(item) in (None, stored[item])]
            if summary.files.keys() & set(names):
                self._written_names.add(name)
                files = [(item, read_chunks(source / item)) for item in names]
                object_storage.upload_files(self.path / name, files, overwrite=True, cache=self._cache)
        for link_name in (LATEST_NAME, BEST_NAME):
            # The link will name `final` again, with the same ETag. The newline keeps a late request from matching that.
            for text in (f"{FINAL_NAME}\n", name):
                if self.read_link(link_name) == FINAL_NAME and self.is_intact(name):
                    self.write_link(link_name, text)
