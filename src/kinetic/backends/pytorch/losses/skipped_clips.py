"""The count of training clips that CTC cannot align. This module does not import PyTorch."""

from pathlib import Path

import msgspec
from safetensors import safe_open

SKIPPED_CLIPS_NAME = "optimizer/skipped_clips"
NAMED_CLIP_COUNT_MAX = 10


class SkippedClips(msgspec.Struct, array_like=True):
    """Training clips with fewer output frames than CTC needs. A clip counts once in each epoch."""

    count: int = 0
    names: list[str] = []

    def add_clips(self, other: "SkippedClips") -> None:
        self.count += other.count
        self.names = list(dict.fromkeys(self.names + other.names))[:NAMED_CLIP_COUNT_MAX]

    def describe_clips(self) -> str | None:
        if not self.count:
            return None
        return (
            f"unalignable training clips, with fewer output frames than CTC needs for their transcripts, were skipped "
            f"{self.count} times; the first are: {', '.join(self.names)}"
        )


def read_skipped_clips(checkpoint_directory: Path) -> SkippedClips:
    with safe_open(checkpoint_directory / "optimizer.safetensors", framework="numpy") as file:
        names = file.keys()
        for name in names:
            if name.endswith(SKIPPED_CLIPS_NAME):
                return msgspec.msgpack.decode(file.get_tensor(name).tobytes(), type=SkippedClips)
    return SkippedClips()
