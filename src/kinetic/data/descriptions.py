"""Describe the examples of a batch in an error message."""

from kinetic.errors import KineticError
from kinetic.interfaces import Batch, Dataset

_NAMED_EXAMPLE_COUNT_MAX = 32


def describe_batch(batch: Batch) -> str:
    """Of many examples, name the shortest and the longest, which most often cause a shape error."""
    lengths = batch.extras.get("lengths") if batch.lengths is None else batch.lengths
    rows = list(range(len(batch.names or ()))) if lengths is None else lengths.argsort(kind="stable").tolist()
    omitted_count = max(0, len(rows) - _NAMED_EXAMPLE_COUNT_MAX)
    del rows[_NAMED_EXAMPLE_COUNT_MAX // 2 : _NAMED_EXAMPLE_COUNT_MAX // 2 + omitted_count]
    lengths_by_name: dict[str, list[str]] = {}  # the rows of a collate function share one name
    for row in rows:
        name = batch.names[row] if batch.names else f"row {row}"
        lengths_by_name.setdefault(name, []).extend([] if lengths is None else [str(lengths[row])])
    names = [f"{name} (length {', '.join(items)})" if items else name for name, items in lengths_by_name.items()]
    examples = f": {', '.join(names)}" if names else ""
    remainder = f" and {omitted_count:,} more" if omitted_count else ""
    return f"features of shape {batch.features.shape} and labels of shape {batch.labels.shape}{examples}{remainder}"


def describe_microbatches(dataset: Dataset, ids: range) -> str:
    name = f"microbatch {ids.start}" if len(ids) == 1 else f"microbatches {ids.start} to {ids[-1]}"
    try:
        return f"{name}, with {describe_batch(dataset.read_microbatches(ids))}"
    except KineticError:  # It must not replace the error that is being described.
        return name
