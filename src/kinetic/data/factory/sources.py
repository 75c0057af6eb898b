"""Random access to the examples of a sequence or a Hugging Face `Dataset`."""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from kinetic.data.factory.collation import TargetKind, pad_examples
from kinetic.errors import ConfigError, DataError

PROBE_EXAMPLES = 16


class Source:
    """A map-style `torch.utils.data.Dataset`, or any other sequence."""

    def __init__(self, examples: Any, name: str) -> None:
        is_indexed = hasattr(examples, "__len__") and hasattr(examples, "__getitem__")
        is_stream = any(base.__name__ == "IterableDataset" for base in type(examples).__mro__)
        if not is_indexed or is_stream or isinstance(examples, str | Mapping):
            raise ConfigError(
                f"Corpus.{name} has the type {type(examples).__name__}; expected one split with len() and integer "
                "indices, because a microbatch must be readable again after a failure. For tar files, use "
                "kinetic.data.WebDatasetShards"
            )
        self.examples, self.name, self.example_count = examples, name, len(examples)
        if not self.example_count:
            raise DataError(f"Corpus.{name} has no examples")

    def list_probe_indices(self) -> Sequence[int]:
        """Return evenly spaced examples."""
        return range(0, self.example_count, -(-self.example_count // PROBE_EXAMPLES))

    def fetch_examples(self, indices: list[int]) -> Any:
        if fetch_all := getattr(self.examples, "__getitems__", None):  # as a DataLoader does
            return fetch_all(indices)
        return [self.examples[index] for index in indices]

    def select_epoch(self, indices: list[int], epoch: int, seed: int) -> list[int]:
        """Make `examples` those of `epoch`, and return the indices in them that stand for `indices`."""
        return indices

    def has_constant_count(self, *, has_set_epoch: bool) -> bool:
        """Return whether every epoch is known to have `example_count` examples."""
        return True

    def count_epoch_examples(self, epoch: int, seed: int) -> int:
        return self.example_count

    def collate_examples(self, examples: Any, *, is_time_last: bool, target_kind: TargetKind) -> dict[str, Any]:
        return pad_examples(examples, is_time_last=is_time_last, target_kind=target_kind)

    def get_example_name(self, index: int) -> str:
        return f"{self.name}[{index}]"

    def read_durations(self) -> NDArray[Any] | None:
        """Return the seconds of every example if that needs no decoding."""
        return None


class HuggingFaceSource(Source):
    def read_durations(self) -> NDArray[Any] | None:
        if "duration" not in self.examples.column_names:
            return None
        return np.asarray(self.examples.with_format("arrow", columns=["duration"])[:]["duration"])
