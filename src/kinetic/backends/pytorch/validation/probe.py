"""The behavioural probe: a pass of one stage whose results must be the same in every process and at any time.

A pass may depend only on its inputs, the module's `state_dict` and the seed. The probe fixes all three, so another
result shows that the stage depends on something else. The trainable parameters are drawn, because a gate that starts at
zero hides its branch, and because no process keeps the initial weights.
"""

import logging
import math
import time
import zlib
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext
from functools import cache, partial
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor, nn

from kinetic.backends.probe_record import CPU_FLOAT32_TOLERANCE, DEFAULT_TOLERANCE
from kinetic.backends.pytorch.buffers.saved_tensors import allow_single_frame_batches
from kinetic.backends.pytorch.building.parameters import compute_gradients
from kinetic.backends.pytorch.passes.boundary import convert_outputs, get_differentiable
from kinetic.backends.pytorch.passes.memory import is_out_of_memory
from kinetic.backends.pytorch.passes.seeding import find_module_generators, seed_generators
from kinetic.backends.pytorch.torch_internals import is_compiler_imported
from kinetic.backends.pytorch.validation.fingerprint import compute_fingerprint, measure_distance
from kinetic.errors import ConfigError
from kinetic.learning.layout import Array
from kinetic.resources import release_free_memory

STATE_REMEDY = (
    "Each replica has its own copy of that state, and a restart resets it. Keep it in a persistent buffer "
    "(register_buffer) of Pipeline.model, and update it in forward. Stages run in separate processes, so a stage must "
    "return the values that later ones need. Pipeline(verify_passes=False) disables this check"
)
IDLE_RATIO = 99  # the periodic probes take at most 1% of the processor time of a worker's passes
_TRIMMED_BYTES_MIN = 16 << 20  # of a stage's parameters, from which the probe's freed copies of them leave the heap
_POOL_SIZE = 262_147  # a prime, so that the rows of a larger matrix differ
_GRADIENT_SAMPLE_SIZE = 4096  # values of each tensor

logger = logging.getLogger(__name__)


class ProbeInputs(NamedTuple):
    tensors: Sequence[Tensor]
    named_tensors: Mapping[str, Tensor]
    compute_loss: Callable[[list[Tensor]], Tensor] | None = None  # of the last stage's outputs


class ProbeResult(NamedTuple):
    fingerprints: Array  # one row for each output, and then for the loss and for the gradients
    is_random: bool  # whether the pass drew from PyTorch's generators


@cache
def _get_pool() -> Array:
    """Unlike PyTorch's normal distribution, these values are the same on every processor."""
    return np.random.RandomState(0).random_sample(_POOL_SIZE).astype(np.float32)


def draw_values(key: str, shape: Sequence[int], low: float, high: float) -> Tensor:
    """Return uniform float32 values on the CPU, which depend only on the arguments."""
    count, start = math.prod(shape), zlib.crc32(key.encode()) % _POOL_SIZE
    period = _get_pool().take(np.arange(start, start + min(count, _POOL_SIZE)), mode="wrap")
    return torch.from_numpy(np.resize(period * np.float32(high - low) + np.float32(low), count)).view(tuple(shape))


def draw_parameter(key: str, shape: torch.Size) -> Tensor:
    """A matrix keeps the variance of its inputs. A vector is positive, because it may be a scale or a frequency."""
    if sum(size > 1 for size in shape) < 2:
        return draw_values(key, shape, 0.1, 0.9)
    bound = (3 * shape[0] / max(1, shape.numel())) ** 0.5
    return draw_values(key, shape, -bound, bound)


@contextmanager
def _draw_parameters(module: nn.Module, variant: int) -> Iterator[None]:
    """Give the block drawn trainable parameters, and copies of the frozen ones, into which `eval` may merge an adapter.

    Frozen values stay, because a layer may cache what it derives from them. On the CPU the parameters get other memory,
    because the leader's thread reads the frozen ones. On a device they keep theirs, as cuDNN's recurrent layers need.
    """
    # A tied parameter gets its lowest name, whatever the order of registration.
    names = {item: name for name, item in sorted(dict(module.named_parameters(remove_duplicate=False)).items())[::-1]}
    originals = [
        (name, item, item.requires_grad, item.data if item.is_cpu else item.data.clone())
        for item, name in names.items()
    ]
    try:
        for name, parameter, is_trainable, values in originals:
            if parameter.is_cpu:
                parameter.data = torch.empty_like(values)
            parameter.data.copy_(draw_parameter(f"{variant} {name}", values.shape) if is_trainable else values)
        yield
    finally:
        for _, parameter, is_trainable, values in originals:
            parameter.requires_grad_(is_trainable)
            if parameter.is_cpu:
                parameter.data = values
            else:
                parameter.data.copy_(values)


@contextmanager
def use_evaluation_mode(modules: Sequence[nn.Module]) -> Iterator[None]:
    """Call `eval`, and `train` afterwards: a layer may derive state from its weights in them, as LoRA does."""
    modes = {layer: layer.training for module in modules for layer in module.modules()}  # parents first
    for layer in modes:
        if layer.training:
            layer.eval()
    handles = allow_single_frame_batches(nn.ModuleList(modules))
    try:
        with torch.no_grad():
            yield
    finally:
        for handle in handles:
            handle.remove()
        for layer, is_training in modes.items():
            if layer.training != is_training:
                layer.train(is_training)


def disable_compilation() -> AbstractContextManager[object]:
    """Compiling a stage for another mode takes much longer than a pass."""
    return torch.compiler.set_stance("force_eager") if is_compiler_imported() else nullcontext()


def run_probe(
    module: nn.Module,
    inputs: ProbeInputs,
    device: torch.device,
    *,
    is_training: bool,
    has_backward: bool = False,
    variant: int = 0,
) -> ProbeResult:
    """Make a pass with the parameters that `variant` selects. The caller sets the buffers, and restores them."""
    leaves = [item.detach().requires_grad_(item.requires_grad) for item in inputs.tensors]
    named_tensors = {name: item.clone() for name, item in inputs.named_tensors.items()}
    generators = [
        torch.default_generator,
        *([torch.cuda.default_generators[device.index]] if device.type == "cuda" else []),
    ]
    with (
        disable_compilation(),
        _draw_parameters(module, variant),
        nullcontext() if is_training else use_evaluation_mode([module]),
        seed_generators(variant, device, find_module_generators(module)),
    ):
        states = [generator.get_state() for generator in generators]
        results = convert_outputs(module(*(item.clone() for item in leaves), **named_tensors))
        roots = get_differentiable(results)
        if inputs.compute_loss:
            results += (roots := [inputs.compute_loss(results)])
        if has_backward:
            results.append(_sample_gradients(roots, [*leaves, *module.parameters()]))
        fingerprints = [compute_fingerprint(item.detach().cpu().float().numpy()) for item in results]
        is_random = any(not item.get_state().equal(state) for item, state in zip(generators, states, strict=True))
    return ProbeResult(np.array(fingerprints), is_random)


def _sample_gradients(roots: list[Tensor], sources: list[Tensor]) -> Tensor:
    """Return one vector for all sources. The gradient of a bias before a normalization consists of rounding errors."""
    root_gradients = [
        draw_values(f"gradient {index}", root.shape, -1, 1).to(root) if root.ndim else torch.ones_like(root)
        for index, root in enumerate(roots)
    ]
    samples = [torch.zeros(1, device=roots[0].device)]
    for source, gradient in zip(sources, compute_gradients(roots, root_gradients, sources), strict=True):
        if gradient is not None:
            stride = source.numel() // _GRADIENT_SAMPLE_SIZE | 1  # An even one would select only a few columns.
            samples.append(gradient.to_dense().flatten()[::stride].to(samples[0], copy=True))
    return torch.cat(samples)


def select_tolerance(device: torch.device) -> float:
    """Return the tolerance for two probes in one process. A CPU repeats its results in any dtype."""
    return CPU_FLOAT32_TOLERANCE if device.type == "cpu" else DEFAULT_TOLERANCE


class PeriodicProbe:
    """Repeats a worker's first probe in training mode, so that hidden state stops the job once it has an effect."""

    def __init__(self, module: nn.Module, device: torch.device) -> None:
        self._module, self._device = module, device
        self._run_probe: Callable[[], ProbeResult] | None = None
        self._expected: Array | None = None
        self._due_at = -math.inf

    @property
    def has_inputs(self) -> bool:
        return self._run_probe is not None

    def set_inputs(self, inputs: ProbeInputs, use_buffers: Callable[[Callable[[], ProbeResult]], ProbeResult]) -> None:
        """`use_buffers` calls its argument with the same values in the buffers each time."""
        inputs = inputs._replace(  # The pass that has supplied them may modify them.
            tensors=[item.detach().clone().requires_grad_(item.requires_grad) for item in inputs.tensors],
            named_tensors={name: item.clone() for name, item in inputs.named_tensors.items()},
        )
        self._run_probe = partial(
            use_buffers, partial(run_probe, self._module, inputs, self._device, is_training=True, has_backward=True)
        )

    def check_stage(self) -> None:
        """Call it between passes, on their thread."""
        if not self._run_probe or (started_at := time.thread_time()) < self._due_at:
            return
        try:
            fingerprints = self._run_probe().fingerprints
        except Exception as error:
            if not is_out_of_memory(error):
                if self._expected is not None:
                    raise
                logger.warning("This stage is not probed, because it fails with drawn parameters: %r", error)
                self._due_at = math.inf
                return
        else:
            self._expected = fingerprints if self._expected is None else self._expected
            if (distance := measure_distance(self._expected, fingerprints)) > select_tolerance(self._device):
                raise ConfigError(
                    f"a repeated pass differs from this worker's first one by {distance:.2g} of its norm, so the "
                    "stage or the loss depends on state that is not saved, such as a counter, a clock or a file. "
                    f"{STATE_REMEDY}"
                )
        if sum(item.nbytes for item in self._module.parameters()) >= _TRIMMED_BYTES_MIN:
            release_free_memory()
        self._due_at = time.thread_time() + IDLE_RATIO * (time.thread_time() - started_at)
