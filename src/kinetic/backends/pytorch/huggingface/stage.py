"""A stage that runs a whole model's `forward`, in which only its own blocks compute.

The code before the blocks runs on placeholders, so the model itself derives each block's masks and positions. The
previous block then returns the previous stage's outputs, and the stage's last block ends the call.
"""

import copy
from collections.abc import Collection
from dataclasses import dataclass, field
from typing import Any

import torch
from torch import Tensor, nn

from kinetic.backends.pytorch.huggingface.inputs import ModelInputs
from kinetic.backends.pytorch.huggingface.placeholder import (
    FOREIGN_VALUES_CAUSE,
    SPLIT_REMEDY,
    Placeholder,
    create_placeholder,
)
from kinetic.backends.pytorch.torch_internals import is_batch_norm, remove_tensor, tree_leaves, tree_map_only
from kinetic.errors import ConfigError


class StageEnd(BaseException):
    """Carries a block's result out of the model's `forward`, through any handler of errors."""


@dataclass(frozen=True)
class ModelLayout:
    blocks_name: str
    result_template: Any  # a block's result, with an empty tensor for each of its tensors
    takes_labels: bool
    has_clip_labels: bool  # one for each clip, which a loss of rows has Kinetic repeat for each frame
    returns_loss: bool
    returns_lengths: bool  # of the logits, for the user's CTC loss

    def restore_labels(self, inputs: dict[str, Tensor]) -> dict[str, Tensor]:
        labels = inputs.get("labels") if self.has_clip_labels else None
        return inputs if labels is None else inputs | {"labels": labels.reshape(len(labels), -1)[:, 0]}


@dataclass
class _Call:
    block_outputs: list[Tensor] = field(default_factory=list)  # of the previous stage
    result: Any = None  # of the latest block


class _Block(nn.Module):
    """Stands for `block`, whose attributes the model's loop may read."""

    def __init__(self, block: nn.Module) -> None:
        super().__init__()
        self.block = block

    def __getattr__(self, name: str) -> Any:
        try:
            return super().__getattr__(name)
        except AttributeError:
            return getattr(super().__getattr__("block"), name)


class _EarlierBlock(_Block):
    def __init__(self, block: nn.Module, call: _Call, template: Any, *, is_previous: bool) -> None:
        super().__init__(block)
        self._call, self._template, self._is_previous = call, template, is_previous

    def forward(self, *_: Any, **__: Any) -> Any:
        outputs = self._call.block_outputs
        tensors = iter(outputs if self._is_previous else map(_hide_values, outputs))
        self._call.result = tree_map_only(Tensor, lambda _: next(tensors), self._template)
        return self._call.result


class _OwnBlock(_Block):
    def __init__(self, block: nn.Module, call: _Call, template: Any, drop_rate: float, *, is_end: bool) -> None:
        super().__init__(block)
        self._call, self._template, self._drop_rate, self._is_end = call, template, drop_rate, is_end

    def forward(self, *args: Any, **kwargs: Any) -> Any:
        if self.training and self._drop_rate and torch.rand([]) < self._drop_rate:
            tensors = iter([args[0], *list_tensors(self._call.result)[1:]])  # such as WavLM's position bias
            result = tree_map_only(Tensor, lambda _: next(tensors), self._template)
        else:
            result = self.block(*args, **kwargs)
        if self._is_end:
            raise StageEnd(result)
        self._call.result = result
        return result


class ModelStage(nn.Module):
    """Maps the first stage's features, or the previous stage's outputs, to the outputs of the blocks `indices`.

    The last tensor at a boundary is the model's input if that is tokens, and otherwise holds only its shape.
    """

    def __init__(self, model: Any, layout: ModelLayout, indices: range, own_tensors: Collection[Tensor]) -> None:
        super().__init__()
        blocks, self._call = model.get_submodule(layout.blocks_name), _Call()
        self._is_first, self._is_last = indices.start == 0, indices.stop == len(blocks)
        self.model = _copy_structure(model, {id(tensor) for tensor in own_tensors}, blocks)
        parent = self.model.get_submodule(layout.blocks_name.rpartition(".")[0])
        drop_rate, copies = _disable_layer_drop(parent), self.model.get_submodule(layout.blocks_name)
        for index, block in enumerate(list(copies)):
            if index < indices.start:
                is_previous = index == indices.start - 1
                copies[index] = _EarlierBlock(block, self._call, layout.result_template, is_previous=is_previous)
            elif index in indices:
                is_end = index == indices.stop - 1 and not self._is_last
                # A first block that computes further tensors for the later ones is never dropped.
                rate = drop_rate if index or len(list_tensors(layout.result_template)) == 1 else 0.0
                copies[index] = _OwnBlock(block, self._call, layout.result_template, rate, is_end=is_end)
            copies[index].training = block.training
        self.training, self._layout, self._inputs = model.training, layout, ModelInputs(model)
        self.forward_signature = self._inputs.create_signature(has_labels=self._is_last and layout.takes_labels)

    def forward(self, *tensors: Tensor, **inputs: Tensor) -> tuple[Tensor, ...]:
        *self._call.block_outputs, source = tensors
        if self._is_first and source.is_floating_point():
            features, source = source, torch.empty((*source.shape, 0), dtype=torch.bool, device=source.device)
        elif source.dtype == torch.bool:
            features = create_placeholder(source.shape[:-1], torch.float32, source.device)
        else:
            features = source
        arguments = self._inputs.create_arguments(features, self._layout.restore_labels(inputs))
        try:
            result = self.model(**arguments)
        except StageEnd as end:
            outputs = (*list_tensors(end.args[0]), source)
        else:
            if not self._is_last:
                raise ConfigError(f"{type(self.model).__name__} has skipped a block. {SPLIT_REMEDY}")
            outputs = select_outputs(self.model, self._layout, arguments, result)
        finally:
            self._call.block_outputs, self._call.result = [], None
        if any(isinstance(item, Placeholder) for item in outputs):
            raise ConfigError(f"{type(self.model).__name__} uses {FOREIGN_VALUES_CAUSE}")
        return outputs


def list_tensors(value: Any) -> list[Tensor]:
    return [item for item in tree_leaves(value) if isinstance(item, Tensor)]


def select_outputs(model: Any, layout: ModelLayout, arguments: dict[str, Any], result: Any) -> tuple[Tensor, ...]:
    """Return the last stage's outputs, given the `result` of the model for `arguments`."""
    logits = getattr(result, "logits", None)
    if logits is None:
        raise ConfigError(f"{type(model).__name__} returns no `logits`; use the class of a task, such as ...ForCTC")
    if layout.returns_loss:
        if getattr(result, "loss", None) is None:
            raise ConfigError(f"{type(model).__name__} returns no `loss`; set Pipeline.loss")
        return logits, result.loss
    if not layout.returns_lengths:
        return (logits,)
    if (mask := arguments.get("attention_mask")) is None:
        return logits, torch.full(logits.shape[:1], logits.shape[1], device=logits.device)
    return logits, get_output_lengths(model, mask.sum(-1))


def get_output_lengths(model: Any, lengths: Tensor) -> Tensor:
    """Return the frames of each clip's logits, as a model for CTC derives them for its own loss."""
    result: Tensor = model._get_feat_extract_output_lengths(lengths)
    return result.long()


def _hide_values(tensor: Tensor) -> Placeholder:
    return create_placeholder(tensor.shape, tensor.dtype, tensor.device)


def _copy_structure(model: nn.Module, own_ids: Collection[int], blocks: nn.Module) -> Any:
    """Return a copy that shares the modules and tensors of `own_ids`, and has placeholders for the other saved ones."""
    memo: dict[int, Any] = {id(item): item for item in model.state_dict(keep_vars=True).values()}
    for module in model.modules():
        tensor_ids = list(map(id, module.state_dict(keep_vars=True).values()))
        is_copied = any(item is blocks for item in module.modules())
        if not is_copied and tensor_ids and all(item in own_ids for item in tensor_ids):
            memo[id(module)] = module
        if (config := vars(module).get("config")) is not None:
            memo[id(config)] = config
    saved_ids = set(memo)
    result = copy.deepcopy(model, memo)
    for module in result.modules():
        for name, tensor in [*module.named_parameters(recurse=False), *module.named_buffers(recurse=False)]:
            if id(tensor) in saved_ids and id(tensor) not in own_ids:
                remove_tensor(module, name)
                vars(module)[name] = _hide_values(tensor)
                if is_batch_norm(module) and name == "running_mean":  # Only the stage that owns them updates them.
                    vars(module)["track_running_stats"] = False
    return result


def _disable_layer_drop(parent: Any) -> float:
    """Return the rate at which the loop of `parent` skipped blocks. It would skip a stage's boundary too."""
    if not hasattr(parent, "layerdrop") and hasattr(getattr(parent, "config", None), "layerdrop"):
        parent.config = copy.copy(parent.config)
        parent = parent.config
    if rate := getattr(parent, "layerdrop", 0.0):
        parent.layerdrop = 0.0
    return float(rate)
