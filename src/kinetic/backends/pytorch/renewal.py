"""Gives each evaluation a new model, or the previous one once the factory no longer builds the trained model."""

from collections import OrderedDict, defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from copy import copy
from typing import Any

import numpy as np
from torch import Tensor, nn

from kinetic.backends.factory_files import Snapshot, list_outdated_paths, read_file_states
from kinetic.backends.pytorch.pipeline import Pipeline, get_unsplit_model
from kinetic.backends.pytorch.unsaved_state import list_variables
from kinetic.errors import ConfigError

_CONTAINER_TYPES = (list, dict, OrderedDict, defaultdict)
_COMPARED_TYPES = (Tensor | np.ndarray, np.number | float)  # An `int` may be an id, which differs in every model.


class PipelineRenewer:
    def __init__(self, read_paths: list[str], snapshot: Snapshot) -> None:
        """`read_paths` are the files that the factory opens in Python. Native code may read others."""
        self._file_states, self._snapshot = read_file_states(read_paths), snapshot
        self._pipeline: Pipeline | None = None
        self._summaries: list[list[str]] = []

    @contextmanager
    def renew_pipeline(
        self, build_pipeline: Callable[[], Pipeline], unused: Pipeline | None
    ) -> Iterator[tuple[Pipeline, bool]]:
        """Yield a model, and whether it is reused. `unused` is one that has made no pass."""
        if not (pipeline := self._pipeline):
            pipeline = unused or build_pipeline()
            self._summaries = _summarize_unsaved_tensors(pipeline)
        elif self._has_same_files():
            with suppress(ConfigError):
                summaries = _summarize_unsaved_tensors(candidate := build_pipeline())
                rows = zip(summaries, self._summaries, _summarize_unsaved_tensors(pipeline), strict=True)
                if all(summary in expected for summary, *expected in rows):  # The models may share a cache.
                    pipeline = candidate
        is_reused, self._pipeline = pipeline is self._pipeline, pipeline
        with _preserve_attributes(get_unsplit_model(pipeline)):
            yield pipeline, is_reused

    def _has_same_files(self) -> bool:
        paths = {path for path, _ in self._file_states.items() - read_file_states(self._file_states).items()}
        return paths <= self._snapshot.keys() and paths.isdisjoint(list_outdated_paths(self._snapshot))


def _summarize_unsaved_tensors(pipeline: Pipeline) -> list[list[str]]:
    variables = list_variables({"model": get_unsplit_model(pipeline)}).values()
    return [sorted(item.summary for item in variables if isinstance(item.value, kind)) for kind in _COMPARED_TYPES]


@contextmanager
def _preserve_attributes(model: nn.Module) -> Iterator[None]:
    """Discard what the block caches in the layers' attributes, and in their nested dictionaries and lists."""
    containers: dict[int, Any] = {id(vars(layer)): vars(layer) for layer in model.modules()}
    values = [value for namespace in containers.values() for value in namespace.values()]
    for value in values:
        if type(value) in _CONTAINER_TYPES and id(value) not in containers:
            containers[id(value)] = value
            values.extend(value.values() if isinstance(value, dict) else value)
    copies = list(map(copy, containers.values()))
    try:
        yield
    finally:
        for container, original in zip(containers.values(), copies, strict=True):
            if isinstance(container, list):
                container[:] = original
                continue
            for key in container.keys() - original.keys():
                del container[key]
            container.update(original)
