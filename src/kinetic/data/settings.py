"""The `[data]` table of a job file."""

from typing import Annotated, Any, Literal

from msgspec import Meta, Struct

CLASS_COUNT_MAX = 65536


class DataSettings(Struct, frozen=True, forbid_unknown_fields=True):
    path: str | None = None  # shard directory; without it or `factory`, the built-in generator is used
    factory: str | None = None  # "module:function", which returns a `kinetic.data.Corpus`
    arguments: dict[str, Any] = {}  # keyword arguments of `factory`
    # The built-in generator's task. "teacher" learns more slowly, but keeps gaining from billions of frames, so use it
    # for runs at scale (journal/data-generator.md).
    generator: Literal["spectra", "teacher"] = "spectra"
    microbatch_frames: Annotated[int, Meta(gt=0, le=65536)] = 64
    # "frames" shuffles single frames and "clips" shuffles whole clips; "auto" selects clips only for transcripts.
    unit: Literal["auto", "frames", "clips"] = "auto"
    # Whether a microbatch holds clips of similar length. None: yes, unless the job continues one that did not.
    bucket_clips: bool | None = None
    # For `factory`: 1 for (clips, time, ...) and -1 for (clips, ..., time). None detects it from the examples.
    time_axis: Literal[1, -1] | None = None
    # For shards without metadata.json. None reads the training labels and takes the largest plus one.
    class_count: Annotated[int, Meta(gt=0, le=CLASS_COUNT_MAX)] | None = None
    # Whether the process that creates or resumes a job reads one epoch to detect any edit, and running workers compare
    # a sample. Turning it off saves that epoch, and lets a job continue on a few edits (journal/data-contract.md).
    verify_values: bool = True
    # Filled in when a job with `factory` starts. Each worker calls the factory, and refuses any other result.
    fingerprint: str | None = None
    # Filled in likewise. It identifies the measured lengths and labels, so that a process can take them from a cache.
    measurement_digest: str | None = None
    # Filled in likewise: each epoch of a lazy `CutSet` with fewer cuts than the first has microbatches, and its count.
    short_epochs: list[tuple[int, int]] | None = None
    # Filled in likewise: whether integer labels with their own lengths are transcripts for CTC with the blank id 0.
    has_blank: bool = True
    # Filled in likewise: whether the loss takes the batch, so that the labels of `factory` stay as they were collated.
    keeps_labels: bool = False
    # Filled in by a restore that changes `microbatch_frames`: each earlier value, and the first id after it.
    earlier_sizes: list[tuple[int, int]] = []
    # A job keeps the version of the job that it continues. Version 1 takes the shape of a factory's probed examples for
    # that of all, and repeats cuts in an epoch that has too few.
    mapping_version: Literal[1, 2] = 2

    @property
    def microbatch_sizes(self) -> list[int]:
        """Each value that `microbatch_frames` has had, oldest first."""
        return [*(frames for frames, _ in self.earlier_sizes), self.microbatch_frames]
