"""Kinetic's dense chain in PyTorch, with Kinetic's initial weights, optimizers and learning-rate schedule."""

import contextlib
from collections.abc import Iterator

import numpy as np
import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.nn import functional

from benchmarks.trial import Trial
from kinetic.interfaces import Model, Tensors
from kinetic.learning.adamw import AdamW
from kinetic.learning.layout import Layout
from kinetic.learning.optimizer import _step_updater
from kinetic.learning.schedule import StepRate, compute_schedule_factor
from kinetic.learning.settings import TrainingSettings
from kinetic.learning.soap import Soap
from kinetic.learning.whitening import Whitener
from kinetic.native.dense import NORM_EPSILON


def normalize_rows(x: Tensor) -> Tensor:
    return functional.rms_norm(x, x.shape[-1:], eps=NORM_EPSILON)


class Block(nn.Module):
    """One stage. Kinetic stores the bias as the last column of `up`; here it is a separate parameter."""

    def __init__(self, model: Model, stage: int) -> None:
        super().__init__()
        self.stage = stage
        state = model.create_optimizer(stage, None).dump_state()
        up = state[f"model/blocks.{stage}.up"]
        arrays = {"up": up[:, :-1], "bias": up[:, -1], "down": state[f"model/blocks.{stage}.down"]}
        arrays |= {name: state.get(f"model/{name}") for name in ("input", "output")}
        for name, array in arrays.items():
            self.register_parameter(name, None if array is None else nn.Parameter(torch.from_numpy(array.copy())))

    def forward(self, x: Tensor) -> Tensor:
        if self.input is not None:
            x = functional.linear(x, self.input)
        x = torch.addmm(x, functional.linear(normalize_rows(x), self.up, self.bias).relu_(), self.down.T)
        return x if self.output is None else functional.linear(normalize_rows(x), self.output)

    @torch.no_grad()
    def copy_parameters(self) -> Tensors:
        """Return the parameters under the names that `Model.evaluate` expects."""
        tensors = {f"blocks.{self.stage}.up": torch.column_stack((self.up, self.bias))}
        tensors |= {f"blocks.{self.stage}.down": self.down, "input": self.input, "output": self.output}
        return {name: tensor.detach().numpy().copy() for name, tensor in tensors.items() if tensor is not None}


class FlatOptimizer(torch.optim.Optimizer):
    """Kinetic's compiled AdamW or SOAP, and its whitening, on one flat buffer, so that a step makes one all-reduce.

    With `Trial.is_sharded`, each rank instead sums and steps a part of the tensors, and sends their weights to all
    others. That takes 2 hops, where Gloo's ring takes 2 (n - 1), and no rank repeats another's optimizer step.

    With `training.lookahead_steps` = k, the module holds the weights plus k times their last change, as Kinetic's
    replicas do, and the gradient is taken there.
    """

    def __init__(
        self, module: nn.Module, training: TrainingSettings, trial: Trial, group: dist.ProcessGroup | None
    ) -> None:
        parameters = list(module.parameters())
        self._module_weights = nn.utils.parameters_to_vector(parameters).detach()
        self.weights = self._module_weights.clone() if training.lookahead_steps else self._module_weights
        self.gradient = self.weights.grad = torch.zeros_like(self.weights)
        sizes = [parameter.numel() for parameter in parameters]
        views = zip(parameters, self._module_weights.split(sizes), self.gradient.split(sizes), strict=True)
        for parameter, weights, gradient in views:
            parameter.data, parameter.grad = weights.view_as(parameter), gradient.view_as(parameter)
        super().__init__([self.weights], {})
        layout = Layout({name: tuple(parameter.shape) for name, parameter in module.named_parameters()})
        buffers = layout, self.weights.numpy(), self.gradient.numpy()
        self._updater = (Soap if training.optimizer == "soap" else AdamW)(
            *buffers,
            learning_rate=training.learning_rate,
            betas=training.betas,
            weight_decay=training.weight_decay,
            rate_factors={name: trial.output_rate_factor for name in layout.shapes if name.endswith("output")},
        )
        self._whitener = Whitener(*buffers, "whitening/") if training.whitening else None
        self._is_sharded = group is not None and trial.is_sharded
        rank, shard_count = (group.rank(), group.size()) if self._is_sharded else (0, 1)
        shards = np.array_split(np.arange(len(sizes)), shard_count)
        self._has_gradient = [index in shards[rank] for index in range(len(sizes))]
        self._shard_sizes = [sum(sizes[index] for index in shard) for shard in shards]
        self._own_weights, self._own_gradient = (
            values.split(self._shard_sizes)[rank] for values in (self.weights, self.gradient)
        )
        self._training, self._group, self._mean_norm = training, group, 0.0

    def step(self, step: int, progress: float) -> None:
        """Average the gradient over the replicas, clip it as Kinetic does, step and reset the gradient."""
        if self._is_sharded:
            own_sizes = [len(self._own_gradient)] * self._group.size()
            received = torch.empty(len(own_sizes), own_sizes[0])
            dist.all_to_all_single(received.view(-1), self.gradient, own_sizes, self._shard_sizes, self._group)
            torch.mean(received, 0, out=self._own_gradient)
        elif self._group is not None:
            dist.all_reduce(self.gradient, group=self._group)
            self.gradient /= self._group.size()
        norm, limit = float(self._own_gradient.norm()), (self._training.clip_ratio or 0) * self._mean_norm
        scale = limit / norm if 0 < limit < norm else 1.0
        self._mean_norm += max(0.02, 1 / (step + 1)) * (scale * norm - self._mean_norm)
        rate = StepRate(step, compute_schedule_factor(self._training, step, progress), 1.0)
        if lookahead_steps := self._training.lookahead_steps:
            self._module_weights.copy_(self.weights)
        _step_updater(self._updater, self._whitener, scale, self._has_gradient, rate)
        if self._is_sharded:
            sent = self._own_weights.repeat(len(own_sizes))
            dist.all_to_all_single(self.weights, sent, self._shard_sizes, own_sizes, self._group)
        if lookahead_steps:
            self._module_weights.lerp_(self.weights, 1 + lookahead_steps)
        self.gradient.zero_()

    def dump_state(self) -> dict[str, Tensor]:
        state = self._updater.dump_state() | (self._whitener.dump_state() if self._whitener else {})
        return {name: torch.tensor(values) for name, values in state.items()} | {"weights": self.weights}

    def load_state(self, state: dict[str, Tensor]) -> None:
        self.weights.copy_(state["weights"])
        for owner in filter(None, (self._updater, self._whitener)):
            owner.load_state({name: values.numpy() for name, values in state.items()})

    @contextlib.contextmanager
    def suspend_lookahead(self) -> Iterator[None]:
        """Give the module the trained weights while the context is open."""
        module_weights = self._module_weights.clone()
        self._module_weights.copy_(self.weights)
        yield
        self._module_weights.copy_(module_weights)
