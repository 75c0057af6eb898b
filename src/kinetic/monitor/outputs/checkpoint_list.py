"""Lists the checkpoints in a directory from their manifests, without reading or verifying the tensors."""

import json
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from kinetic.storage.checkpoint_format import MANIFEST_NAME

CHECKPOINTS_NAME = "checkpoints"
SCORES_NAME = "scores.json"
REQUESTED_LABEL = "Requested checkpoint"  # begins the `held_out` entry of one that another client exports


class CheckpointSummary(Struct, frozen=True):
    name: str
    target: str | None  # the name to which a symbolic link, such as `best`, points
    time: float
    microbatch_count: int
    byte_count: int | None
    loss: float | None  # on the whole held-out set


class _Manifest(Struct):
    microbatch_count: int


def list_checkpoints(directory: Path) -> list[CheckpointSummary]:
    """Return the newest first. One that is being written or deleted is left out."""
    summaries, losses = [], _read_losses(directory)
    for manifest_path in directory.glob(f"[!.]*/{MANIFEST_NAME}"):
        path = manifest_path.parent
        with suppress(OSError, ValueError, msgspec.DecodeError):
            summaries.append(
                CheckpointSummary(
                    name=path.name,
                    target=path.readlink().name if path.is_symlink() else None,
                    time=manifest_path.stat().st_mtime,
                    microbatch_count=msgspec.json.decode(manifest_path.read_bytes(), type=_Manifest).microbatch_count,
                    byte_count=sum(file.stat().st_size for file in path.iterdir()),
                    loss=losses.get(path.resolve().name),
                )
            )
    return sorted(summaries, key=lambda summary: (-summary.time, summary.name))


def _read_losses(directory: Path) -> dict[str, float]:
    try:
        scores = json.loads((directory / SCORES_NAME).read_bytes())["scores"]
        return {score["name"]: score["metrics"]["loss"] for score in scores}
    except (OSError, ValueError, LookupError):  # `train` and `monitor` report a damaged file
        return {}
