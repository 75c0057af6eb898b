"""Copies a run's periodic and final checkpoints to object storage, moves its links, and deletes old uploads.

Each pass compares the output directory with the prefix, so it also completes or repairs what another monitor has left.
The prefix holds no scores: an uploaded checkpoint that may be the best is downloaded, and evaluated like a local one.
"""

import logging
import math
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

from upath import UPath

from kinetic.errors import DataError, FileAccessError, KineticError
from kinetic.paths import convert_storage_errors
from kinetic.storage.checkpoint_format import MANIFEST_NAME, Checkpoint
from kinetic.training.retention import UPLOAD_NAME_PATTERN, list_checkpoints
from kinetic.training.scores import BEST_NAME, FINAL_NAME, Score
from kinetic.training.selection import CheckpointSelector
from kinetic.training.service import MonitorService
from kinetic.training.upload_prefix import LATEST_NAME, ManifestSummary, UploadPrefix

_POLL_SECONDS, _RETRY_SECONDS = 0.5, 10.0
_FINAL_ATTEMPT_COUNT = 3

logger = logging.getLogger(__name__)


@contextmanager
def upload_checkpoints(path: UPath | None, service: MonitorService) -> Iterator[None]:
    """Upload the checkpoints of `service` while the context is open, and the remaining ones when the job ends."""
    if path is None:
        yield
        return
    prefix, closed = UploadPrefix(path, service.selector.job.run_id), threading.Event()
    uploader = Uploader(prefix, service.selector)
    service.import_upload = uploader.import_upload
    with suppress(FileAccessError):  # Each pass repeats the claim.
        prefix.claim_prefix()

    def repeat_uploads() -> None:
        wait_seconds = 0.0
        while not closed.wait(wait_seconds):
            wait_seconds = _POLL_SECONDS
            try:
                uploader.upload_changes()
            except KineticError as error:
                logger.warning("The upload to %s failed: %s", path, error)
                wait_seconds = _RETRY_SECONDS

    def finish_uploads() -> None:
        closed.set()
        failure_count, is_done = 0, False
        while not is_done:
            service.score_imported_checkpoints()
            try:
                is_done = uploader.upload_changes(is_forced=True)
            except KineticError:
                if (failure_count := failure_count + 1) == _FINAL_ATTEMPT_COUNT:
                    raise

    threading.Thread(target=repeat_uploads, daemon=True).start()
    try:
        yield
    except KineticError:  # A failed job's last healthy checkpoint is the one that the user needs.
        try:
            finish_uploads()
        except KineticError as error:
            logger.warning("The upload to %s failed: %s", path, error)
        raise
    finally:
        closed.set()
    try:
        finish_uploads()
    except KineticError as error:
        raise FileAccessError(
            f"{error}. The checkpoints are in {service.selector.directory}; repeat the command to upload them"
        ) from error


class Uploader:
    """Identifies a checkpoint by its `periodic_name`. Several monitors of one run may share the prefix."""

    def __init__(self, prefix: UploadPrefix, selector: CheckpointSelector) -> None:
        self._prefix, self._selector, self._directory = prefix, selector, selector.directory
        self._lock = threading.Lock()
        self._summaries: dict[Path, tuple[int, ManifestSummary | None]] = {}  # with the manifest's hash; None: damaged
        self._ranks: dict[str, float] = {}  # by digest, also of checkpoints that retention has deleted since
        self._scores: dict[str, Score] = {}  # by `periodic_name`, until its upload is deleted
        self._damaged_digests: set[str] = set()  # of uploads
        self._unranked_names: list[str] | None = None  # uploads of earlier monitors that may be better than `best`
        self._uploaded_state: object = None
        # The order in which this monitor took its checkpoints, since a rollback lowers the microbatch count. Those from
        # before its start have 0. Those that another monitor has uploaded since are absent, and so never deleted.
        self._sequence_numbers: dict[str, int] = {}
        self._next_number = 0
        self._list_local()
        self._next_number = 1

    def upload_changes(self, *, is_forced: bool = False) -> bool:
        """Return False if an upload has yet to be evaluated. Without a local change, this makes no request."""
        with self._lock, convert_storage_errors(f"upload the checkpoints of {self._directory}"):
            if (state := self._read_local_state()) == self._uploaded_state and not is_forced:
                return True
            self._uploaded_state = None
            self._open_prefix()
            local = self._list_local()
            self._update_latest()
            has_import = self._import_unranked()
            self._update_best()
            for path in reversed(local):
                if not is_forced and self._list_local().keys() - local.keys():
                    break  # On a slow link, a new checkpoint precedes the old ones.
                if not _is_imported(path):
                    self._upload_checkpoint(path)
            self._delete_old_uploads()
            self._prefix.abort_incomplete_uploads()
            self._uploaded_state = state
            return not has_import

    def import_upload(self) -> bool:
        """Download one upload that has no score, and return whether one awaits its evaluation.

        A verdict needs those scores, but is given without them if the storage fails.
        """
        try:
            with self._lock, convert_storage_errors(f"download the checkpoints of {self._prefix.path}"):
                self._read_local_state()
                self._open_prefix()
                return self._import_unranked()
        except KineticError as error:
            logger.warning("Uploaded checkpoints were not evaluated: %s", error)
            return False

    def _open_prefix(self) -> None:
        self._prefix.claim_prefix()
        if self._unranked_names is None:
            self._read_earlier_uploads()

    def _read_local_state(self) -> object:
        local, table = self._list_local(), self._selector.table
        if has_current_scores := self._selector.has_current_scores:
            for score in table.scores:
                summary = local.get(self._directory / score.name)
                if digest := score.checkpoint_digest or (summary and summary.sha256):
                    self._ranks[digest] = table.compute_rank(score)
                    self._scores[ManifestSummary(digest, score.microbatch_count, {}).periodic_name] = score
        return local, self._find_local_best(), has_current_scores, len(self._ranks), len(self._selector.pending_paths)

    def _list_local(self) -> dict[Path, ManifestSummary]:
        """Return the checkpoints of the output directory that are not known to be damaged, oldest first."""
        summaries: dict[Path, tuple[int, ManifestSummary | None]] = {}
        for path in [*list_checkpoints(self._directory, self._selector.job.run_id), self._directory / FINAL_NAME]:
            with suppress(FileNotFoundError):
                key = hash((path / MANIFEST_NAME).read_bytes())  # The name and inode of a deleted one are reused.
                entry = self._summaries.get(path)
                summaries[path] = entry if entry and entry[0] == key else (key, _read_summary(path))
        self._summaries = summaries
        local = {path: summary for path, (_, summary) in summaries.items() if summary}
        for path, summary in local.items():
            if summary.periodic_name not in self._sequence_numbers and not _is_imported(path):
                self._sequence_numbers[summary.periodic_name] = self._next_number
                self._next_number += bool(self._next_number)
        return local

    def _find_local_best(self) -> Path | None:
        with suppress(OSError):
            return self._directory / (self._directory / BEST_NAME).readlink().name
        return None

    def _read_earlier_uploads(self) -> None:
        """A monitor may have ended before it had evaluated its newest uploads, or moved `best` to one of them.

        Release 0.4.0 could also leave `best` on a worse one, so none is deleted before its score is known.
        """
        prefix, names = self._prefix, self._prefix.list_periodic_names()
        latest = prefix.read_summary(prefix.read_link(LATEST_NAME))
        for name in [*names, *([latest.periodic_name] if latest else [])]:
            self._sequence_numbers.setdefault(name, 0)
        self._unranked_names = names

    def _upload_checkpoint(self, path: Path) -> tuple[str, ManifestSummary] | None:
        """Return its name in the prefix once it is verified there, or None if it is damaged or deleted."""
        with self._selector.hold_checkpoint(path):
            if not (summary := self._list_local().get(path)):
                return None
            name = FINAL_NAME if path.name == FINAL_NAME else summary.periodic_name
            try:
                self._prefix.upload_checkpoint(path, name)
            except DataError as error:
                _report_damage(path, error)
                self._summaries[path] = self._summaries[path][0], None
                return None
        return name, summary

    def _update_latest(self) -> None:
        paths = [path for path in reversed(self._list_local()) if not _is_imported(path)]
        newest = next(filter(None, map(self._upload_checkpoint, paths)), None)
        name = self._prefix.read_link(LATEST_NAME)
        if newest and name == newest[0]:
            return
        summary = self._prefix.read_summary(name)
        if name and summary and not (newest and self._is_newer(*newest, summary)) and self._prefix.is_intact(name):
            return
        if newest and summary and self._is_newer(*newest, summary):
            self._prefix.write_link(LATEST_NAME, newest[0])
        elif newest or name:  # The link is missing, or its target is damaged.
            for candidate in [FINAL_NAME, *self._sort_newest_first(self._prefix.list_periodic_names())]:
                if self._prefix.is_intact(candidate):
                    self._prefix.write_link(LATEST_NAME, candidate)
                    return

    def _is_newer(self, name: str, summary: ManifestSummary, other: ManifestSummary) -> bool:
        number = self._sequence_numbers[summary.periodic_name]
        other_number = self._sequence_numbers.get(other.periodic_name, number)
        return (number, summary.microbatch_count, name == FINAL_NAME) > (other_number, other.microbatch_count, False)

    def _sort_newest_first(self, names: list[str]) -> list[str]:
        return sorted(names, key=lambda name: (self._sequence_numbers.get(name, math.inf), name), reverse=True)

    def _import_unranked(self) -> bool:
        """Give the selector one upload that may be the best, and return whether one awaits its evaluation."""
        names = [self._prefix.read_link(BEST_NAME), *(self._unranked_names or ())]
        known_digests = {*self._ranks, *self._damaged_digests, *(item.sha256 for item in self._list_local().values())}
        for name in filter(None, names):
            if (summary := self._prefix.read_summary(name)) and summary.sha256 not in known_digests:
                if self._selector.pending_paths or not self._selector.has_current_scores:
                    break
                try:
                    download = partial(self._prefix.download_checkpoint, name)
                    self._selector.import_checkpoint(summary.periodic_name, download)
                    return True
                except DataError as error:
                    logger.warning("%s is damaged: %s", self._prefix.path / name, error)
                    self._damaged_digests.add(summary.sha256)
            self._unranked_names = [item for item in self._unranked_names or () if item != name]
        return bool(self._selector.pending_paths)

    def _update_best(self) -> None:
        self._read_local_state()
        if not (path := self._find_local_best()) or not (summary := self._list_local().get(path)):
            return
        uploaded = self._upload_checkpoint(path) if self._should_replace_best(summary) else None
        if uploaded and self._should_replace_best(uploaded[1]):  # Another monitor may have moved the link meanwhile.
            self._prefix.write_link(BEST_NAME, uploaded[0])

    def _should_replace_best(self, candidate: ManifestSummary) -> bool:
        name = self._prefix.read_link(BEST_NAME)
        if not name or not (current := self._prefix.read_summary(name)):
            return True
        if self._ranks.get(candidate.sha256, math.inf) < self._ranks.get(current.sha256, -math.inf):
            return True
        if current.sha256 != candidate.sha256 and current.sha256 in self._damaged_digests:
            return True
        return current.sha256 in self._ranks and not self._prefix.is_intact(name)

    def _delete_old_uploads(self) -> None:
        """Keep the newest complete uploads and the last healthy one even if the user clears the output directory."""
        prefix, keep_count = self._prefix, self._selector.job.config.monitor.checkpoint_count
        retained_names = {*(self._unranked_names or ()), *(item.periodic_name for item in self._list_local().values())}
        names = prefix.list_periodic_names()
        self._read_local_state()
        scores = {name: self._scores[name] for name in sorted(names) if name in self._scores}
        healthy = self._selector.table.select_last_healthy(list(scores.values()))
        retained_names |= {name for name, score in scores.items() if score is healthy}
        for name in self._sort_newest_first([name for name in names if name in self._sequence_numbers]):
            if keep_count > 0:
                keep_count -= prefix.has_checkpoint(name)
            elif name not in retained_names and name not in map(prefix.read_link, (LATEST_NAME, BEST_NAME)):
                prefix.delete_checkpoint(name)
                self._scores.pop(name, None)


def _is_imported(path: Path) -> bool:
    return bool(UPLOAD_NAME_PATTERN.fullmatch(path.name))


def _read_summary(path: Path) -> ManifestSummary | None:
    try:
        checkpoint = Checkpoint(path, is_lazy=True)
    except DataError as error:
        _report_damage(path, error)
        return None
    return ManifestSummary(checkpoint.digest, checkpoint.manifest.microbatch_count, checkpoint.manifest.files)


def _report_damage(path: Path, error: DataError) -> None:
    if path.name == FINAL_NAME:
        raise error
    if path.exists():
        logger.warning("A checkpoint is not uploaded: %s", error)
