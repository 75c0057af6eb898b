"""Finds a model's blocks, assigns its tensors to stages, and checks that the stages compute the model's loss."""

import sys
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import replace
from functools import partial
from itertools import pairwise
from typing import Any

import torch
from torch import Tensor, nn
from torch.overrides import TorchFunctionMode

from kinetic.backends.pytorch.building.splitting import balance_sizes
from kinetic.backends.pytorch.huggingface.inputs import ModelInputs
from kinetic.backends.pytorch.huggingface.losses import select_model_loss
from kinetic.backends.pytorch.huggingface.placeholder import SPLIT_REMEDY
from kinetic.backends.pytorch.huggingface.stage import (
    ModelLayout,
    ModelStage,
    StageEnd,
    list_tensors,
    select_outputs,
)
from kinetic.backends.pytorch.losses.batch_functions import takes_batch
from kinetic.backends.pytorch.passes.boundary import convert_batch
from kinetic.backends.pytorch.passes.named_inputs import call_with_accepted_inputs, list_stage_names
from kinetic.backends.pytorch.passes.seeding import CPU
from kinetic.backends.pytorch.pipeline import Pipeline
from kinetic.backends.pytorch.torch_internals import is_batch_norm, tree_map_only
from kinetic.errors import ConfigError
from kinetic.interfaces import IGNORED_LABEL, Batch

_ROW_FIELDS = ("features", "labels", "lengths", "label_lengths")


def is_transformers_model(value: object) -> bool:
    """Transformers is not imported here: such a model exists only if the user's code has imported it."""
    return isinstance(value, getattr(sys.modules.get("transformers.modeling_utils"), "PreTrainedModel", ()))


def untie_embeddings(model: Any) -> Any:
    """Give the output layer of a Transformers model its own copy of the input embedding, and return the model."""
    layer = model.get_output_embeddings()
    layer.weight = nn.Parameter(layer.weight.detach().clone(), layer.weight.requires_grad)
    model.config.tie_word_embeddings = False
    return model


def list_padding_values(model: Any, *, keeps_labels: bool) -> dict[str, int]:
    """Return `Batch.padding_values`. A causal classifier finds its last token by the padding id, not by the mask."""
    token_id = getattr(model.config.get_text_config(), "pad_token_id", None)
    values = {"features": token_id} if model.main_input_name == "input_ids" and token_id and token_id > 0 else {}
    return values | ({"labels": IGNORED_LABEL} if keeps_labels else {})


def split_model(pipeline: Pipeline, stage_count: int, batch: Batch, *, is_verified: bool) -> Pipeline:
    """Split the model that is `pipeline.stages` between the blocks of its encoder, or else of the whole model."""
    model: Any = pipeline.stages
    if not model.training:  # as `from_pretrained` returns it
        model.train()
    blocks_name, blocks = _find_blocks(model)
    if stage_count > len(blocks):
        raise ConfigError(f"model.stages is {stage_count}, but {blocks_name} has only {len(blocks)} blocks")
    has_row_loss = not (pipeline.loss is None or takes_batch(pipeline.loss))
    (features,), targets = convert_batch(_select_first_example(batch.fill_padding()), CPU, pass_lengths=False)
    names = list_stage_names(ModelInputs(model).create_signature(has_labels=False), 1, targets)
    trace_model = partial(_trace_first_block, model, blocks_name, features)
    first_tensors, template = call_with_accepted_inputs(trace_model, names, targets, CPU)
    groups = _group_tensors(model, blocks, first_tensors)
    sizes = [sum(map(torch.numel, group)) for group in groups]
    loss, has_own_forward = select_model_loss(model), not type(model).forward.__module__.startswith("transformers.")
    layout = ModelLayout(
        blocks_name,
        template,
        # Under the user's loss the labels may not fit the model's own, which it computes whenever it gets them.
        takes_labels=pipeline.loss is None or model.config.is_encoder_decoder or has_own_forward,
        has_clip_labels=has_row_loss and batch.collated_labels is not None and batch.collated_labels.ndim == 1,
        returns_loss=pipeline.loss is None,
        returns_lengths=has_row_loss and loss.kind.startswith("ctc"),
    )
    stages = [
        ModelStage(model, layout, range(start, stop), [item for group in groups[start:stop] for item in group])
        for start, stop in pairwise([0, *balance_sizes(sizes, stage_count), len(blocks)])
    ]
    if is_verified:
        compare_results = partial(_require_same_results, model, layout, stages, features)
        call_with_accepted_inputs(compare_results, names + ["labels"] * layout.takes_labels, targets, CPU)
    pipeline = replace(pipeline, stages=stages, model=model, pass_lengths=False)
    if pipeline.loss is not None:
        return pipeline
    return replace(pipeline, loss=loss.weight_loss, head_loss=pipeline.head_loss or loss.compute_head_loss)


def _select_first_example(batch: Batch) -> Batch:
    arrays = {name: values[:1] for name in _ROW_FIELDS if (values := getattr(batch, name)) is not None}
    return replace(batch, **arrays, extras={name: values[:1] for name, values in batch.extras.items()})


def _find_blocks(model: Any) -> tuple[str, nn.ModuleList]:
    candidates = set((model.get_encoder() if model.config.is_encoder_decoder else model).modules())
    lists: list[tuple[str, nn.ModuleList]] = [
        item for item in model.named_modules() if isinstance(item[1], nn.ModuleList) and item[1] in candidates
    ]
    if not lists:
        raise ConfigError(f"{type(model).__name__} has no nn.ModuleList of blocks. {SPLIT_REMEDY}")
    return max(lists, key=lambda item: sum(map(torch.numel, item[1].parameters())))


class _TensorRecorder(TorchFunctionMode):
    """Records the arguments of operations. Reading a `dtype` or a `shape` is no use of a tensor."""

    def __init__(self) -> None:
        super().__init__()
        self.tensors: dict[int, Tensor] = {}

    def __torch_function__(
        self, func: Callable[..., Any], types: Any, args: tuple[Any, ...] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        if list_tensors(result := func(*args, **(kwargs or {}))):
            self.tensors |= {id(item): item for item in list_tensors((args, kwargs))}
        return result


@contextmanager
def _disable_training(modules: Sequence[nn.Module]) -> Iterator[None]:
    modes = {layer: layer.training for module in modules for layer in module.modules()}
    try:
        for layer in modes:
            layer.training = False
        with torch.no_grad():
            yield
    finally:
        for layer, mode in modes.items():
            layer.training = mode


def _trace_first_block(
    model: Any, blocks_name: str, features: Tensor, inputs: dict[str, Tensor]
) -> tuple[list[Tensor], Any]:
    """Return the saved tensors that are used up to the end of the first block, and the structure of its result."""
    results: list[Any] = []

    def end_call(_: nn.Module, __: Any, result: Any) -> None:
        results.append(tree_map_only(Tensor, lambda _: torch.empty(0), result))
        raise StageEnd

    recorder, hook = _TensorRecorder(), model.get_submodule(blocks_name)[0].register_forward_hook(end_call)
    with hook, _disable_training([model]), recorder, suppress(StageEnd):
        model(**ModelInputs(model).create_arguments(features, inputs))
    # A tensor of an enclosing module, such as the embedding of masked frames, may be used only in training.
    names = blocks_name.split(".")
    parents = [model.get_submodule(".".join(names[:count])) for count in range(1, len(names))]
    ids = recorder.tensors.keys() | {id(item) for parent in parents for item in parent.parameters(recurse=False)}
    for layer in filter(is_batch_norm, model.modules()):  # Only training uses its counter.
        if id(layer.running_mean) in ids:
            ids.add(id(layer.num_batches_tracked))
    return [item for item in _list_saved_tensors(model) if id(item) in ids], results[0]


def _list_saved_tensors(module: nn.Module) -> list[Tensor]:
    return list({id(item): item for item in module.state_dict(keep_vars=True).values()}.values())


def _group_tensors(model: nn.Module, blocks: nn.ModuleList, first_tensors: list[Tensor]) -> list[list[Tensor]]:
    """Return each block's tensors. The first also gets those before it, and the last the tied and the other ones."""
    groups = list(map(_list_saved_tensors, blocks))
    block_ids = {id(item) for group in groups for item in group}
    first_names: dict[int, list[str]] = {id(item): [] for item in first_tensors if id(item) not in block_ids}
    groups[0] += [item for item in first_tensors if id(item) in first_names]
    for name, tensor in model.state_dict(keep_vars=True).items():
        first_names.get(id(tensor), []).append(name)
    for tensor in _list_saved_tensors(model):
        if len(names := first_names.get(id(tensor), [])) > 1 or not (names or id(tensor) in block_ids):
            groups[-1].append(tensor)
    return groups


def _require_same_results(
    model: Any, layout: ModelLayout, stages: Sequence[ModelStage], features: Tensor, inputs: dict[str, Tensor]
) -> None:
    """A model may collect values from all its blocks by hooks, as for the auxiliary loss of a mixture of experts."""
    with _disable_training([model, *stages]):
        result = model(**(arguments := ModelInputs(model).create_arguments(features, layout.restore_labels(inputs))))
        expected_outputs = select_outputs(model, layout, arguments, result)
        if names := [name for name, value in result.items() if isinstance(value, tuple)]:
            raise ConfigError(
                f"it collects {', '.join(names)} from all its blocks, which a stage cannot. {SPLIT_REMEDY}"
            )
        outputs: Sequence[Tensor] = [features]
        try:
            for stage in stages:
                named = {name: item for name, item in inputs.items() if name != "labels" or stage is stages[-1]}
                outputs = stage(*outputs, **named)
        except (RuntimeError, ValueError, TypeError, IndexError) as error:
            raise ConfigError(f"its stages raise {type(error).__name__}: {error}. {SPLIT_REMEDY}") from error
    for name, actual, expected in zip(("logits", "loss"), outputs, expected_outputs, strict=False):
        if not torch.allclose(actual, expected, rtol=1e-5, atol=1e-6, equal_nan=True):
            raise ConfigError(f"the stages of {type(model).__name__} do not reproduce its {name}. {SPLIT_REMEDY}")
