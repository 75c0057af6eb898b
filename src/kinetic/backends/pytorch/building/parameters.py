"""A module's trainable parameters as one flat float32 buffer, which is how the learning rule sees them."""

from collections import Counter
from collections.abc import Mapping, Sequence

import numpy as np
import torch
from torch import Tensor, nn

from kinetic.backends.pytorch.torch_internals import copy_tensors, multiply_tensors
from kinetic.learning.layout import Array, Layout
from kinetic.learning.wire import read_items

_DEVICE_VERSION_COUNT = 3  # those of the forward, the interim and the true backward passes


def create_layout(parameters: Mapping[str, Tensor]) -> Layout:
    return Layout({name: tuple(parameter.shape) for name, parameter in parameters.items()})


def compute_gradients(
    outputs: Sequence[Tensor], output_gradients: Sequence[Tensor | None], sources: Sequence[Tensor]
) -> Sequence[Tensor | None]:
    """Return the gradient of each source, or None if no output depends on it. The graph is retained."""
    pairs = [
        (output, gradient)
        for output, gradient in zip(outputs, output_gradients, strict=True)
        if gradient is not None and output.requires_grad
    ]
    leaves = [source for source in sources if source.requires_grad]  # not the output of frozen stages
    if not pairs or not leaves:
        return [None] * len(sources)
    roots, gradients = zip(*pairs, strict=True)
    results = iter(torch.autograd.grad(roots, leaves, gradients, retain_graph=True, allow_unused=True))
    return [next(results) if source.requires_grad else None for source in sources]


def flatten_gradients(gradients: Sequence[Tensor | None], factor: float = 1.0) -> list[Tensor | None]:
    """Return dense vectors times `factor`. This may overwrite `gradients`."""
    vectors = [None if item is None else item.to_dense().contiguous().view(-1) for item in gradients]
    if factor == 1:
        return vectors
    # Autograd returns one tensor for both terms of a sum.
    use_counts = Counter(item.untyped_storage().data_ptr() for item in vectors if item is not None)
    vectors = [
        item.clone() if item is not None and use_counts[item.untyped_storage().data_ptr()] > 1 else item
        for item in vectors
    ]
    if use_counts:
        multiply_tensors([item for item in vectors if item is not None], factor)
    return vectors


class FlatParameters:
    """Overwrites parameters in place, without changing their identity or autograd's version counters.

    A retained graph therefore sees whichever values were loaded last: load its own before differentiating it.
    """

    def __init__(self, parameters: Mapping[str, nn.Parameter], device: torch.device) -> None:
        self.parameters = list(parameters.values())
        self._layout, self._device = create_layout(parameters), device
        self._flat = torch.empty(self._layout.size if device.type == "cpu" else 0)
        self._views = self._split_tensor(self._flat) if device.type == "cpu" else []
        self._vector_indices = torch.from_numpy(self._layout.find_vector_indices()).to(device)
        self._device_versions: dict[int, tuple[Array, Tensor]] = {}

    def load_items(self, items: Array, exact_data: bytes | memoryview = b"") -> None:
        """Load float32 values or the bits of bfloat16. `exact_data` is a result of `encode_exact_values`."""
        exact_values = np.frombuffer(exact_data, np.float32)
        indices = slice(None) if len(exact_values) == len(items) else self._vector_indices
        if self._device.type == "cpu":
            read_items(items, self._flat.numpy())
            if len(exact_values):
                self._flat.numpy()[indices] = exact_values
            for parameter, view in zip(self.parameters, self._views, strict=True):
                if parameter.data_ptr() != view.data_ptr():  # the first call, or user code assigned to `data`
                    parameter.data = view
            return
        key = items.ctypes.data  # the entry keeps `items` alive, so no other version can have this address
        entry = self._device_versions.pop(key, None) or (items, self._upload_items(items))
        self._device_versions = dict([*self._device_versions.items(), (key, entry)][-_DEVICE_VERSION_COUNT:])
        values = entry[1].float()
        if len(exact_values):
            values[indices] = torch.tensor(exact_values, device=self._device)
        # CUDA kernels and cuDNN's recurrent layers need the alignment and layout of the original allocations.
        if self.parameters:
            copy_tensors([item.data for item in self.parameters], self._split_tensor(values))

    @torch.no_grad()
    def multiply_gradients(self, gradients: Sequence[Array | Tensor | None]) -> float:
        """Return the inner product of the loaded values and a flat gradient for each parameter."""
        pairs = zip(gradients, self.parameters, strict=True)
        return float(sum(torch.as_tensor(item) @ values.flatten() for item, values in pairs if item is not None))

    def list_device_addresses(self) -> list[int]:
        """A graph does not see loaded values once these have changed, as they do in `flatten_parameters`."""
        return [] if self._device.type == "cpu" else [parameter.data_ptr() for parameter in self.parameters]

    def _upload_items(self, items: Array) -> Tensor:
        values = torch.tensor(items.view(np.int16) if items.itemsize == 2 else items, device=self._device)
        return values.view(torch.bfloat16) if items.itemsize == 2 else values

    def _split_tensor(self, flat: Tensor) -> list[Tensor]:
        return [flat[self._layout.slices[name]].view(shape) for name, shape in self._layout.shapes.items()]
