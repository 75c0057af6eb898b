"""Decides how the passes of a step combine their effects on buffers."""

import logging
from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial

import torch
from msgspec.structs import replace
from torch import nn

from kinetic.backends.pytorch.buffers.changes import ASSIGN_RULE, BufferRule
from kinetic.backends.pytorch.buffers.counters import TrialFunction, advance_counters, find_initializations
from kinetic.backends.pytorch.buffers.resets import find_resettable_buffers
from kinetic.backends.pytorch.buffers.rules import measure_rules
from kinetic.backends.pytorch.buffers.saved_tensors import FixedState
from kinetic.backends.pytorch.building.naming import HEAD_PREFIX
from kinetic.backends.pytorch.passes.boundary import move_outputs
from kinetic.backends.pytorch.passes.named_inputs import convert_first_inputs, copy_named_inputs
from kinetic.backends.pytorch.passes.seeding import find_module_generators, seed_generators
from kinetic.backends.pytorch.pipeline import Pipeline
from kinetic.backends.pytorch.torch_internals import is_spectral_norm
from kinetic.backends.pytorch.validation.dry_run import DryRun, borrow_module
from kinetic.interfaces import Batch, Tensors

logger = logging.getLogger(__name__)


@dataclass(slots=True)
class BufferPolicy:
    is_sequential: bool  # whether one replica makes all passes of a stage, which then need no rules
    microbatch_count: int
    rules: dict[str, BufferRule]

    def add_rules(self, state: FixedState, functions: Sequence[TrialFunction], values: Tensors) -> None:
        """Measure the rules of the buffers that `functions` change, starting from `values`."""
        self.rules |= {name: ASSIGN_RULE for name, owner in state.owners.items() if _is_singular_vector(*owner)}
        pass_functions = [partial(_compute_buffers, function) for function in functions]
        measured = measure_rules(pass_functions, values, self.rules, self.microbatch_count)
        for name, rule in measured.items():
            if rule is None and not name.startswith(HEAD_PREFIX):
                logger.warning(
                    "With several replicas, only the last microbatch of each step updates the buffer %r, because its "
                    "update depends on the order of the passes. With cluster.replicas = 1, each microbatch does.",
                    name,
                )
            self.rules[name] = rule or ASSIGN_RULE
        if counter_name := next((name for name in measured if self.rules[name].increment), None):
            self._add_initializations(counter_name, functions[0], {name: values[name] for name in state.read_buffers()})
        for name in find_resettable_buffers(self.rules, state.owners, partial(functions[0], values)):
            self.rules[name] = replace(self.rules[name], is_resettable=True)

    def _add_initializations(self, counter_name: str, function: TrialFunction, values: Tensors) -> None:
        def get_values(pass_count: int) -> Tensors:
            return values | advance_counters(self.rules, values, pass_count)

        names = [name for name in values if not self.rules.get(name, ASSIGN_RULE).increment]
        found = find_initializations(function, get_values, names, self.microbatch_count)
        initializations = tuple((float(get_values(index)[counter_name].item()), name) for index, name in found)
        self.rules[counter_name] = replace(self.rules[counter_name], initializations=initializations)

    def add_stage_rules(
        self, pipeline: Pipeline, stage: int, state: FixedState, runs: list[tuple[Batch, DryRun]], device: torch.device
    ) -> None:
        """Measure the rules of a stage on the batches of the dry run. A sole replica needs none."""
        if self.is_sequential:
            return
        module = pipeline.stages[stage]
        generators = find_module_generators(module)

        def compute_results(index: int, values: Tensors) -> tuple[object, Tensors]:
            batch, run = runs[index]
            features, _ = convert_first_inputs(pipeline.stages[0], batch, device, pass_lengths=pipeline.pass_lengths)
            inputs = [item.clone() for item in move_outputs(run.outputs[stage - 1] if stage else features, device)]
            for name in state.owners.keys() & values.keys():
                setattr(*state.owners[name], torch.tensor(values[name], device=device))
            with seed_generators(index, device, generators):
                output = module(*inputs, **copy_named_inputs(run.input_names[stage], run.targets, device))
            return output, state.read_buffers()

        if not (initial := state.read_buffers()):
            return
        with borrow_module(module, device):
            self.add_rules(state, [partial(compute_results, index) for index in range(len(runs))], initial)


def _compute_buffers(function: TrialFunction, values: Tensors) -> Tensors:
    return function(values)[1]


def _is_singular_vector(layer: nn.Module, attribute: str) -> bool:
    """The power iteration of a spectral norm converges to the same vectors at any rate."""
    is_legacy = attribute.endswith(("_u", "_v")) and hasattr(layer, f"{attribute[:-2]}_orig")
    return is_legacy or is_spectral_norm(layer)
