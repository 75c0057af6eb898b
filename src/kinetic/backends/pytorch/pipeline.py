"""What a model factory returns, and the `nn.Sequential` splitter."""

from collections import OrderedDict
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import KW_ONLY, dataclass, field
from itertools import pairwise
from typing import Any, Literal

import torch
from torch import Tensor, nn
from torch.optim.lr_scheduler import LRScheduler

from kinetic.backends.pytorch.building.splitting import split_by_parameters
from kinetic.backends.pytorch.torch_internals import get_children, has_module_hooks
from kinetic.errors import ConfigError

LossName = Literal["cross_entropy", "regression", "ctc"]
LossFunction = Callable[..., Tensor | tuple[Tensor, Tensor | float]]
OptimizerFactory = Callable[..., torch.optim.Optimizer | Sequence[torch.optim.Optimizer | LRScheduler]]
SchedulerFactory = Callable[[torch.optim.Optimizer, int], LRScheduler]
HeadFactory = Callable[[int], nn.Module]
TokenDecoder = Callable[[list[int]], str]


@dataclass(frozen=True)
class Pipeline:
    """A model as a chain of stages, with its loss and optimizer.

    Attributes:
        stages: A model of Hugging Face Transformers or an `nn.Sequential`, which is split into `model.stages`. Or the
            modules, in order. A stage that returns a tuple has it unpacked into the next stage's arguments.
            If they are functions that each return a module, a worker calls only that of its own stage.
        model: The unsplit model that owns the stages' parameters. Its `state_dict` keys name the tensors in
            checkpoints. The default is the `nn.Sequential` that was split, or else `nn.Sequential(*stages)`.
        loss: A built-in loss, or a function. One with a parameter `batch` gets the last stage's outputs and a dict of
            the labels, lengths and extra inputs as collated, and returns a sum and a count. Any other returns a
            batch's mean loss. It is called as `loss(outputs, labels)` on unpadded frames, on padded clips if it has a
            `lengths` parameter, and as `loss(outputs, labels, lengths, label_lengths)` with transcripts. The
            parameters of a module are trained with the last stage. The default is the built-in loss that fits the
            labels.
        count_labels: Returns the denominator of a mean `loss` as `count_labels(padded_labels, label_lengths)`. It is
            needed only if `loss` is not a mean over labels, clips or weighted classes.
        create_optimizer: Called for each stage as `create_optimizer(parameters_by_name, learning_rate)`, with
            the job's `step_count` too if it has a parameter of that name. It returns an optimizer or a list of them,
            and a scheduler that it attaches is used. The default is AdamW with the settings of `[training]`. If it
            has a parameter `stateful`, that is a dict in which it registers the objects that it creates.
        create_scheduler: Called for each optimizer as `create_scheduler(optimizer, step_count)`. A scheduler advances
            once a step, and replaces the warm-up and decay of the `[training]` table.
        owns_learning_rate: Whether the optimizer's `step` or its hooks assign `lr`, which otherwise stops the job.
            Kinetic then saves `lr` and never writes it, so no schedule of its own applies.
        stateful: Objects that the optimizer's `step` or its hooks change, by name: dicts, and objects with `state_dict`
            and `load_state_dict`. Each stage has its own state of them, which is saved with its optimizer.
        average_decay: If set, checkpoints and evaluation use an exponential moving average of the weights, which is
            updated after each step with this decay rate.
        create_head: Called as `create_head(stage)` for every stage but the last. The module is a small substitute for
            all later stages: it takes the stage's outputs and returns outputs that `loss` accepts.
        head_loss: Replaces a `loss` with a parameter `batch` for the heads, if that needs outputs that they lack.
        pass_lengths: Whether the first stage gets `(features, lengths)` or only `features` when the data is clips.
        metrics: Held-out metrics by name. Each is called like `loss`, and returns its value for the given rows or a
            tuple of a sum and a count. An object with `reset`, `update` and `compute` gets each batch in `update`.
            A `function(model, batch)` gets the unsplit model instead of its outputs, and returns a sum and a count.
        decode_tokens: Converts token ids to text, for `word_error_rate`. The default joins the data set's tokens.
        verify_passes: Whether each process checks with extra passes that the stages depend on no unsaved state.
    """

    stages: Sequence[Any]  # modules, or for each a function that returns it
    _: KW_ONLY
    model: nn.Module | None = None
    loss: LossName | LossFunction | None = None
    count_labels: Callable[[Tensor, Tensor | None], Tensor | float] | None = None
    create_optimizer: OptimizerFactory | None = None
    create_scheduler: SchedulerFactory | None = None
    # Off by default, because scaling the weight change instead of `lr` breaks constraints that `step` itself applies.
    # Turn it on for code that assigns `lr` (journal/optimizer-contract.md).
    owns_learning_rate: bool = False
    stateful: Mapping[str, Any] = field(default_factory=dict)
    # Averaged weights have less of the steps' noise. It is off because it takes another copy of the weights, and a
    # useful value depends on the job's length. Turn it on if the recipe keeps such an average (journal/recipes.md).
    average_decay: float | None = None
    create_head: HeadFactory | None = None
    head_loss: LossFunction | None = None
    pass_lengths: bool = True
    metrics: Mapping[str, Callable[..., Any]] = field(default_factory=dict)
    decode_tokens: TokenDecoder | None = None
    verify_passes: bool = True


class SequentialSlice(nn.Module):
    """Consecutive layers of an `nn.Sequential` under their original names.

    As in `nn.Sequential`, each layer gets one value, which is a tuple if there are several tensors.
    """

    def __init__(self, layers: Iterable[tuple[str, nn.Module | None]]) -> None:
        super().__init__()
        for name, layer in layers:
            self.add_module(name, layer)

    def forward(self, *tensors: Tensor) -> Any:
        value: Any = tensors[0] if len(tensors) == 1 else tensors
        for _, layer in get_layers(self):
            value = layer(value)
        return value


class StageWithLoss(nn.Module):
    """A last stage together with the loss module whose tensors it trains and saves."""

    def __init__(self, stage: nn.Module, loss: nn.Module) -> None:
        super().__init__()
        self.stage, self.loss = stage, loss

    def forward(self, *tensors: Tensor, **named_inputs: Tensor) -> Any:
        return self.stage(*tensors, **named_inputs)


def split_sequential(model: nn.Sequential, stages: int | Sequence[int]) -> list[nn.Module]:
    """Split `model` into stages that share its layers.

    `stages` is a stage count, which minimizes the parameter count of the largest stage and keeps tied weights
    together, or the indices of the layers that start the second and later stages.
    """
    if not isinstance(model, nn.Sequential) or type(model).forward is not nn.Sequential.forward:
        raise ConfigError(f"split_sequential needs an nn.Sequential with its usual forward, not {type(model).__name__}")
    if has_module_hooks(model):
        raise ConfigError("the hooks of an nn.Sequential do not run once it is split: register them on its layers")
    layers = get_layers(model)
    if isinstance(stages, int):
        stages = split_by_parameters(layers, stages)
    ranges = list(pairwise([0, *stages, len(layers)]))
    if any(start >= stop for start, stop in ranges):
        raise ConfigError(f"split indices must increase from 1 to at most {len(layers) - 1}, got {list(stages)}")
    return [SequentialSlice(layers[start:stop]) for start, stop in ranges]


def get_unsplit_model(pipeline: Pipeline) -> nn.Module:
    if pipeline.model is not None:
        return pipeline.model
    if all(isinstance(stage, SequentialSlice) for stage in pipeline.stages):
        return nn.Sequential(OrderedDict(layer for stage in pipeline.stages for layer in get_layers(stage)))
    return nn.Sequential(*pipeline.stages)


def get_layers(module: nn.Module) -> list[tuple[str, nn.Module]]:
    return [(name, layer) for name, layer in get_children(module).items() if layer is not None]
