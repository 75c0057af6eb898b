"""A dry run of the whole chain on real batches, which finds shape errors before any worker starts."""

import zlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext
from functools import partial
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn

from kinetic.backends.pytorch.buffers.extra_state import require_constant_extra_states
from kinetic.backends.pytorch.buffers.saved_tensors import allow_single_frame_batches
from kinetic.backends.pytorch.building.factory import report_user_errors
from kinetic.backends.pytorch.building.parameters import compute_gradients
from kinetic.backends.pytorch.building.splitting import measure_layer
from kinetic.backends.pytorch.heads.frame import get_frame_shape
from kinetic.backends.pytorch.huggingface.inputs import LENGTHS_MASK_NAME
from kinetic.backends.pytorch.losses.batch_functions import takes_batch
from kinetic.backends.pytorch.losses.sums import convert_to_clips, select_label_kind
from kinetic.backends.pytorch.passes.boundary import (
    Targets,
    convert_batch,
    convert_outputs,
    get_differentiable,
    get_input_time,
    move_outputs,
)
from kinetic.backends.pytorch.passes.frames import arrange_frames, find_frame_axes, restore_clip_axis
from kinetic.backends.pytorch.passes.named_inputs import (
    call_with_accepted_inputs,
    convert_first_inputs,
    get_signature,
    list_lengths_aliases,
    list_stage_names,
)
from kinetic.backends.pytorch.passes.seeding import find_module_generators, seed_generators
from kinetic.backends.pytorch.pipeline import Pipeline, get_layers
from kinetic.backends.pytorch.torch_internals import (
    allow_retained_graphs,
    has_saved_tensor_hooks,
    is_persistent,
    list_gradient_dtypes,
)
from kinetic.backends.pytorch.validation.parameter_writes import create_modification_error
from kinetic.backends.pytorch.validation.profile import ChainProfile
from kinetic.errors import ConfigError
from kinetic.interfaces import Batch, Dataset

_SEARCHED_MICROBATCH_COUNT_MAX = 8
_DRAWN_COUNT_MAX = 65_521  # a prime, so that rows differ


class DryRun(NamedTuple):
    """The results of one batch."""

    outputs: list[list[Tensor]]  # of each stage; those of `get_differentiable` are on the CPU
    targets: Targets
    input_names: list[list[str]]  # the named inputs that each stage requested
    gradient_dtypes: set[torch.dtype]  # of all tensors in the backward passes
    gradient_norms: list[Tensor]  # of each stage's inputs and parameters, for a fixed gradient of its outputs
    dependencies: list[list[set[int]]]  # by stage and differentiable output: the differentiable inputs in its graph
    checkpointed_stages: set[int]  # whose backward passes call hooks for their saved tensors, as checkpointing does


@contextmanager
def limit_threads(limit: int = 1) -> Iterator[None]:
    """A worker has one thread by default. Threads that wait for each other are very slow on a busy machine."""
    thread_count = torch.get_num_threads()
    torch.set_num_threads(limit)
    try:
        yield
    finally:
        torch.set_num_threads(thread_count)


def read_sample_batches(dataset: Dataset, *, needs_two_clips: bool) -> dict[range, Batch]:
    """Return two microbatches. If possible their clips differ in time, which identifies each stage's time axis."""
    first = dataset.read_microbatches(range(1))
    batches, has_clips = {range(1): first}, first.lengths is not None or "lengths" in first.extras
    for index in range(1, min(_SEARCHED_MICROBATCH_COUNT_MAX if has_clips else 2, dataset.microbatch_count)):
        ids, joined_ids = range(index, index + 1), range(index - 1, index + 1)
        batches = {range(1): first, ids: dataset.read_microbatches(ids)}
        if get_input_time(first) != get_input_time(batches[ids]):
            if needs_two_clips and all(len(batch.labels) == 1 for batch in batches.values()):
                batches[joined_ids] = dataset.read_microbatches(joined_ids)
            break
    return batches


def run_chain(
    pipeline: Pipeline,
    batch: Batch,
    devices: Sequence[torch.device],
    start: tuple[DryRun, int] | None = None,
    before_backward: Callable[[], object] | None = None,
    *,
    has_backward: bool = True,
    after_forward: Callable[[nn.Module, list[Tensor], list[Tensor]], None] | None = None,
) -> DryRun:
    """Run each stage forward and backward, leaving its saved tensors unchanged.

    `start` selects one stage, which then runs alone on its inputs from an earlier run of `batch`.
    `after_forward` gets each stage that runs, its differentiable inputs and all its outputs.
    """
    tensors, targets = convert_first_inputs(pipeline.stages[0], batch, devices[0], pass_lengths=pipeline.pass_lengths)
    run = DryRun([], targets, [], set(), [], [], set())
    allow_retained_graphs()
    for stage, (module, device) in enumerate(zip(pipeline.stages, devices, strict=True)):
        if start and stage != start[1]:
            tensors = start[0].outputs[stage]
            continue
        description = f"stage {stage}, called with {describe_tensors(tensors)},"
        if stage == 0 and len(tensors) > 1:
            description = f"{description[:-1]} (Pipeline(pass_lengths=False) omits the lengths),"
        with report_user_errors(description, batch), borrow_module(module, device):
            inputs = [tensor.detach().requires_grad_(tensor.requires_grad) for tensor in move_outputs(tensors, device)]
            run.input_names.append(list_stage_names(get_signature(module), len(inputs), targets))
            if stage == 0 and pipeline.pass_lengths and len(inputs) == 1:
                run.input_names[-1].extend(list_lengths_aliases(get_signature(module), targets))
            call = partial(_call_stage, module, inputs, zlib.crc32(batch.features.tobytes(), stage), device)
            tensors = call_with_accepted_inputs(call, run.input_names[-1], targets, device)
            outputs = get_differentiable(tensors)
            require_own_parameters(outputs, module, "register it in this stage, with nn.ModuleList instead of a list")
            if after_forward:
                after_forward(module, get_differentiable(inputs), tensors)
            if before_backward:
                before_backward()
                module.to(device)
            if has_backward:
                _run_backward(run, stage, module, get_differentiable(inputs), outputs)
        tensors = [
            (item.cpu() if index == 0 or item.requires_grad else item).detach().requires_grad_(item.requires_grad)
            for index, item in enumerate(tensors)
        ]
        run.outputs.append(tensors)
    return run


def _call_stage(
    module: nn.Module, inputs: list[Tensor], seed: int, device: torch.device, named_inputs: dict[str, Tensor]
) -> list[Tensor]:
    with seed_generators(seed, device, find_module_generators(module)):
        return convert_outputs(module(*(tensor.clone() for tensor in inputs), **named_inputs))


def _run_backward(run: DryRun, stage: int, module: nn.Module, inputs: list[Tensor], outputs: list[Tensor]) -> None:
    """Add the results of one stage's backward pass to `run`."""
    nodes = list(iterate_graph(outputs))
    run.gradient_dtypes.update(dtype for node in nodes for dtype in list_gradient_dtypes(node))
    if any(map(has_saved_tensor_hooks, nodes)):
        run.checkpointed_stages.add(stage)
    leaf_ids = [{id(getattr(node, "variable", None)) for node in iterate_graph([output])} for output in outputs]
    run.dependencies.append([{index for index, item in enumerate(inputs) if id(item) in ids} for ids in leaf_ids])
    sources = [tensor for tensor in (*inputs, *module.parameters()) if tensor.requires_grad]
    leaves = [node.variable for node in nodes if hasattr(node, "variable")]  # with these, autograd runs every node
    module.zero_grad()
    with seed_generators(stage, outputs[0].device):
        gradients = compute_gradients(outputs, list(map(_draw_gradient, outputs)), sources + leaves)
    if names := [name for name, parameter in module.named_parameters() if parameter.grad is not None]:
        raise ConfigError(
            f"{names[0]!r} gets its gradient from a nested backward pass, so it would not be trained: "
            "use torch.utils.checkpoint with use_reentrant=False"
        )
    norms = [0.0 if item is None else item.to_dense().float().norm().item() for item in gradients[: len(sources)]]
    run.gradient_norms.append(torch.tensor(norms))


def _draw_gradient(output: Tensor) -> Tensor:
    """Repeating the values is several times faster than drawing those of a large output."""
    values = torch.randn(min(output.numel(), _DRAWN_COUNT_MAX), dtype=output.dtype, device=output.device)
    return values.repeat(output.numel() // _DRAWN_COUNT_MAX + 1)[: output.numel()].view(output.shape)


def _list_detached_outputs(run: DryRun, pipeline: Pipeline) -> list[list[int]]:
    detached: list[list[int]] = []
    used = set(range(len(run.dependencies[-1]) if takes_batch(pipeline.loss) else 1))  # of the last stage's outputs
    for dependencies in reversed(run.dependencies):
        detached.insert(0, [index for index in range(len(dependencies)) if index not in used])
        used = {item for index, items in enumerate(dependencies) if index in used for item in items}
    return detached


def create_chain_profile(pipeline: Pipeline, runs: Sequence[DryRun]) -> tuple[ChainProfile, list[DryRun]]:
    """Return the profile for a built-in loss, and `runs` with targets that fit it."""
    names, targets = runs[0].input_names, runs[0].targets
    if not takes_batch(pipeline.loss):
        runs = [
            run._replace(outputs=[*run.outputs[:-1], restore_clip_axis(run.outputs[-1], run.targets)]) for run in runs
        ]
    has_varying_time = len({run.targets.input_time for run in runs}) > 1
    # A stage of Transformers requests the lengths and their mask, whether or not its model reads them.
    has_time = ("lengths" in names[0] and LENGTHS_MASK_NAME not in names[0]) or has_varying_time
    ranks = range(1 if has_varying_time else 2, 3 if callable(pipeline.loss) else 4)  # the user's loss may pool frames
    if targets.lengths is None and "lengths" in targets.extras and has_time and runs[0].outputs[-1][0].ndim in ranks:
        runs = [run._replace(targets=convert_to_clips(run.targets)) for run in runs]
    stages, targets = range(len(pipeline.stages)), runs[0].targets
    axes = [find_frame_axes([(run.outputs[stage], run.targets) for run in runs]) for stage in stages]
    frames = [[arrange_frames(run.outputs[stage][0], axes[stage], run.targets) for run in runs] for stage in stages]
    times = [[values.shape[1:2] for values in samples] for samples in frames]
    kind, has_clips = select_label_kind(pipeline.loss, targets), targets.lengths is not None
    profile = ChainProfile(
        input_names=names,
        has_clips=has_clips,
        is_time_last=targets.is_time_last,
        frame_axes=axes,
        has_output_time=[time == times[-1] for time in times],
        output_shape=get_frame_shape(frames[-1][0], targets),
        label_kind=kind,
        uses_ctc=kind == "ctc" and not callable(pipeline.loss),
        denominator="clips" if has_clips and axes[-1] is None and kind != "ctc" else "labels",
        uses_float16=any(torch.float16 in run.gradient_dtypes for run in runs),
        no_grad_stages=[
            stage for stage, outputs in enumerate(runs[0].outputs) if not any(item.requires_grad for item in outputs)
        ],
        detached_outputs=_list_detached_outputs(runs[0], pipeline),
    )
    return profile, list(runs)


def require_own_parameters(outputs: Sequence[Tensor], module: nn.Module, remedy: str) -> None:
    """Refuse `outputs` that depend on a trainable parameter outside `module`."""
    own_ids = set(map(id, module.parameters()))
    for node in iterate_graph(outputs):
        leaf = getattr(node, "variable", None)
        if isinstance(leaf, nn.Parameter) and id(leaf) not in own_ids:
            raise ConfigError(f"it uses a parameter of shape {tuple(leaf.shape)} that it would not train: {remedy}")


def iterate_graph(outputs: Sequence[Tensor]) -> Iterator[Any]:
    pending: list[Any] = [output.grad_fn for output in outputs]
    visited = {None}
    while pending:
        if (node := pending.pop()) in visited:
            continue
        visited.add(node)
        pending.extend(successor for successor, _ in node.next_functions)
        yield node


def measure_layers(
    model: nn.Sequential, batches: Sequence[Batch], device: torch.device, *, pass_lengths: bool, needs_head: bool
) -> tuple[list[float], set[int]]:
    """Return the seconds of each layer's passes, and the indices of the layers at which a stage can start."""
    layers = [layer for _, layer in get_layers(model)]
    seconds, frame_shapes = [0.0] * len(layers), [set[tuple[int, ...] | None]() for _ in layers]
    for batch in batches:
        tensors, targets = convert_batch(batch, device, pass_lengths=pass_lengths)
        value: Any = tensors[0] if len(tensors) == 1 else tuple(tensors)
        for index, layer in enumerate(layers):
            with borrow_module(layer, device):
                duration, value = measure_layer(layer, value, device)
            seconds[index] += duration
            frame_shapes[index].add(_get_boundary_shape(value, targets, needs_head))
    return seconds, {index + 1 for index, shapes in enumerate(frame_shapes) if len(shapes) == 1 and None not in shapes}


def _get_boundary_shape(value: Any, targets: Targets, needs_head: bool) -> tuple[int, ...] | None:
    """Return the frame shape that a head would get, or None if `value` cannot cross a boundary."""
    try:
        tensors = convert_outputs(value)
    except ConfigError:
        return None
    if len(tensors) == 1 and not isinstance(value, Tensor):  # the next stage would get a tensor instead of a tuple
        return None
    if not needs_head:
        return ()
    return get_frame_shape(tensors[0], targets) if tensors[0].shape[:1] == targets.labels.shape[:1] else None


def use_device(device: torch.device) -> AbstractContextManager[object]:
    """Make it the device of the user's `.cuda()`."""
    return torch.cuda.device(device) if device.type == "cuda" else nullcontext()


@contextmanager
def borrow_module(module: nn.Module, device: torch.device) -> Iterator[None]:
    """Move `module` to `device`. Afterwards check its parameters, restore its saved buffers and move it back."""
    is_on_host = all(tensor.is_cpu for tensor in (*module.parameters(), *module.buffers()))
    buffers = [
        (owner, name, buffer, buffer.clone())
        for owner in module.modules()
        for name, buffer in owner.named_buffers(recurse=False, remove_duplicate=False)
        if is_persistent(owner, name)
    ]
    module.to(device)
    parameters = {name: (parameter, parameter.detach().clone()) for name, parameter in module.named_parameters()}
    handles = allow_single_frame_batches(module)
    try:
        with use_device(device):
            yield
        for name, item in module.named_parameters():
            if (
                name not in parameters
                or item is not parameters[name][0]
                or not item.to(device).equal(parameters[name][1])
            ):
                raise create_modification_error(name)
        require_constant_extra_states(module)
    finally:
        for handle in handles:
            handle.remove()
        if is_on_host:  # moving it during an enclosing pass would detach its parameters from that graph
            module.cpu()
        for owner, name, buffer, values in buffers:
            buffer.data = values
            setattr(owner, name, buffer)


def describe_tensors(tensors: Sequence[Tensor]) -> str:
    return " and ".join(f"{str(tensor.dtype).removeprefix('torch.')} {tuple(tensor.shape)}" for tensor in tensors)
