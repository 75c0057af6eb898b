"""The part of the dry run that compares two builds of a model: one that has made passes, and a new one.

Their probes agree unless a stage or the loss depends on earlier passes, on another stage or on unseeded randomness.
"""

import logging
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import Any, NamedTuple, TypeVar

import torch
from msgspec.structs import replace
from torch import Tensor

from kinetic.backends.probe_record import InputSpec, ModeRecord, ProbeRecord, StageInputs
from kinetic.backends.pytorch.losses.sums import Loss
from kinetic.backends.pytorch.passes.boundary import move_outputs
from kinetic.backends.pytorch.passes.memory import is_out_of_memory
from kinetic.backends.pytorch.passes.named_inputs import convert_first_inputs, copy_named_inputs
from kinetic.backends.pytorch.pipeline import Pipeline
from kinetic.backends.pytorch.validation.dry_run import DryRun, borrow_module, run_chain
from kinetic.backends.pytorch.validation.fingerprint import measure_distance
from kinetic.backends.pytorch.validation.layer_counters import Counts, advance_counts, list_increments, read_counts
from kinetic.backends.pytorch.validation.probe import STATE_REMEDY, ProbeInputs, run_probe, select_tolerance
from kinetic.backends.pytorch.validation.profile import ChainProfile
from kinetic.backends.pytorch.validation.rebuild_probe import (
    RebuildProbe,
    compute_fixed_checksum,
    describe_buffers,
    describe_inputs,
)
from kinetic.backends.pytorch.validation.variables import Variable, find_variables
from kinetic.errors import ConfigError
from kinetic.interfaces import Batch
from kinetic.learning.layout import Array

T = TypeVar("T")
_GRADIENT_TOLERANCES = {"cpu": 1e-5, "cuda": 1e-4}  # an error above them only costs the stage a second forward pass

logger = logging.getLogger(__name__)


class _Baseline(NamedTuple):
    """The results of one stage of the first build. A probe that has failed has its exception."""

    training: Array | Exception
    evaluation: ModeRecord | Exception
    fixed_checksum: int


class StateChecker:
    """It visits the stages in reverse order, so that a value which an earlier stage shares differs between visits."""

    def __init__(self, batch: Batch, run: DryRun, chain: ChainProfile, devices: Sequence[torch.device]) -> None:
        """`run` is that of `batch`, with prepared targets."""
        self._batch, self._run, self._chain, self._devices = batch, run, chain, devices
        self._stages = range(len(devices))[::-1]
        self._baselines: dict[int, _Baseline] = {}
        self._inputs: dict[int, StageInputs] = {}

    def record_baselines(self, pipeline: Pipeline, previous: Mapping[int, ProbeRecord], pass_count: int) -> None:
        """`previous` has the job's records. Their inputs are kept if they still fit, so that results are comparable."""
        for stage in self._stages:
            targets = self._run.targets if stage == self._stages[0] else None
            inputs = describe_inputs(self._create_inputs(pipeline, stage), targets, self._devices[stage])
            is_kept = stage in previous and _list_input_shapes(previous[stage].inputs) == _list_input_shapes(inputs)
            self._inputs[stage] = replace(previous[stage].inputs, buffers={}) if is_kept else inputs
            # Other weights fill each cache, as an earlier evaluation does.
            if isinstance(self._evaluate_stage(pipeline, stage, 1), Exception) and targets:
                self._inputs[stage] = replace(self._inputs[stage], targets={})  # The loss may reject drawn ones.
                self._evaluate_stage(pipeline, stage, 1)
            counts = read_counts(self._find_variables(pipeline, stage))
            training, checksum = self._probe_gradients(pipeline, stage), compute_fixed_checksum(pipeline.stages[stage])
            self._baselines[stage] = _Baseline(training, self._evaluate_stage(pipeline, stage, 0), checksum)
            self._check_counters(pipeline, stage, counts, pass_count)

    def _evaluate_stage(self, pipeline: Pipeline, stage: int, variant: int) -> ModeRecord | Exception:
        return _capture_error(partial(self._create_probe(pipeline, stage).record_pass, False, variant=variant))

    def _find_variables(self, pipeline: Pipeline, stage: int) -> dict[str, Variable]:
        loss = {"Pipeline.loss": pipeline.loss} if stage == self._stages[0] else {}
        return find_variables(dict(pipeline.stages[stage].named_modules()) | loss)

    def _check_counters(self, pipeline: Pipeline, stage: int, earlier_counts: Counts, pass_count: int) -> None:
        """Refuse the counters that change a result once they have advanced by the job's `pass_count` passes."""
        variables, expected = self._find_variables(pipeline, stage), self._baselines[stage].training
        keys = list_increments(earlier_counts, counts := read_counts(variables))
        if not keys or isinstance(expected, Exception):
            return
        self._probe_gradients(pipeline, stage)
        increments = {
            key: count for key, count in list_increments(counts, read_counts(variables)).items() if key in keys
        }
        with advance_counts(variables, increments, pass_count):
            actual = self._probe_gradients(pipeline, stage) if increments else expected
        # An advanced value may be invalid, as an index is.
        if not isinstance(actual, Exception) and measure_distance(expected, actual) > select_tolerance(
            self._devices[stage]
        ):
            names = ", ".join(list(increments)[:8])
            raise ConfigError(f"stage {stage} depends on a count that is not saved ({names}). {STATE_REMEDY}")

    def require_same_passes(self, pipeline: Pipeline, cause: str) -> None:
        """Repeat the probes of the first build, after `cause`."""
        for stage in self._stages:
            self._require_same_gradients(pipeline, stage, cause)

    def check_new_build(self, pipeline: Pipeline) -> list[ProbeRecord | None]:
        """Return each stage's record. `pipeline` has made no pass, like that of a worker or an evaluator."""
        return [self._check_stage(pipeline, stage) for stage in self._stages][::-1]

    def record_factory_build(
        self, pipeline: Pipeline, previous: Mapping[int, ProbeRecord], *, is_cached: bool
    ) -> list[ProbeRecord | None]:
        """Return each stage's record with drawn buffers and frozen parameters. `previous` has those of the job."""
        records: list[ProbeRecord | None] = []
        for stage, module in enumerate(pipeline.stages):
            buffers, old_buffers = describe_buffers(module), previous[stage].inputs.buffers if stage in previous else {}
            # The job's are kept if they still fit, because without the initial weights `module` lacks its values.
            buffers = old_buffers if _list_shapes(old_buffers) == _list_shapes(buffers) else buffers
            inputs = replace(self._inputs[stage], buffers=buffers)
            probe = RebuildProbe(module, Loss(pipeline, self._chain), inputs, self._devices[stage])
            record = _capture_error(partial(_record_drawn_stage, probe, stage, is_cached))
            if isinstance(record, Exception):
                logger.warning("Builds of stage %d may not be compared: loading drawn values raises %r", stage, record)
            records.append(None if isinstance(record, Exception) else record)
        return records

    def _check_stage(self, pipeline: Pipeline, stage: int) -> ProbeRecord | None:
        probe, baseline = self._create_probe(pipeline, stage), self._baselines[stage]
        if compute_fixed_checksum(probe.module) != baseline.fixed_checksum:
            return None  # Only `record_factory_build` gives comparable results.
        results = _record_modes(probe)
        self._require_same_gradients(pipeline, stage, "earlier passes, another stage or unseeded random numbers")
        record = _calibrate_modes(probe, stage, results)
        if (
            False in record.modes
            and isinstance(baseline.evaluation, ModeRecord)
            and record.modes[False].is_mismatch(baseline.evaluation)
        ):
            raise ConfigError(
                f"stage {stage} returns other values in evaluation mode after an evaluation of other weights, so it "
                "keeps a cache or other state that is not saved. Clear a cache in train() or in each training pass. "
                f"As for other state: {STATE_REMEDY}"
            )
        return record

    def _create_probe(self, pipeline: Pipeline, stage: int) -> RebuildProbe:
        loss = Loss(pipeline, self._chain)
        return RebuildProbe(pipeline.stages[stage], loss, self._inputs[stage], self._devices[stage])

    def _require_same_gradients(self, pipeline: Pipeline, stage: int, cause: str) -> None:
        expected, actual = self._baselines[stage].training, self._probe_gradients(pipeline, stage)
        if isinstance(expected, Exception) or isinstance(actual, Exception):
            if type(expected) is type(actual):
                return
            difference = f"raises {expected if isinstance(expected, Exception) else actual!r}"
        elif (distance := measure_distance(expected, actual)) > select_tolerance(self._devices[stage]):
            difference = f"differs by {distance:.2g} of its norm"
        else:
            return
        name = f"stage {stage}" + (" or the loss" if stage == self._stages[0] else "")
        raise ConfigError(
            f"{name} depends on state that is not saved: one of two passes with the same inputs, weights and seed "
            f"{difference}, because of {cause}. {STATE_REMEDY}"
        )

    def _probe_gradients(self, pipeline: Pipeline, stage: int) -> Array | Exception:
        module, device = pipeline.stages[stage], self._devices[stage]

        def compute_fingerprints() -> Array:
            with borrow_module(module, device):
                return run_probe(
                    module, self._create_inputs(pipeline, stage), device, is_training=True, has_backward=True
                ).fingerprints

        return _capture_error(compute_fingerprints)

    def _create_inputs(self, pipeline: Pipeline, stage: int) -> ProbeInputs:
        run, device, is_last = self._run, self._devices[stage], stage == self._stages[0]
        if stage:
            tensors = move_outputs(run.outputs[stage - 1], device)
        else:
            tensors, _ = convert_first_inputs(
                pipeline.stages[0], self._batch, device, pass_lengths=pipeline.pass_lengths
            )
        compute_loss = partial(Loss(pipeline, self._chain).compute_sum, targets=run.targets) if is_last else None
        return ProbeInputs(tensors, copy_named_inputs(run.input_names[stage], run.targets, device), compute_loss)


def _record_drawn_stage(probe: RebuildProbe, stage: int, is_cached: bool) -> ProbeRecord:
    with probe.draw_fixed_tensors(is_cached=is_cached):
        return _calibrate_modes(probe, stage, _record_modes(probe))


def _record_modes(probe: RebuildProbe) -> dict[bool, ModeRecord | Exception]:
    return {is_training: _capture_error(partial(probe.record_mode, is_training)) for is_training in (True, False)}


def _calibrate_modes(probe: RebuildProbe, stage: int, results: Mapping[bool, ModeRecord | Exception]) -> ProbeRecord:
    modes = {}
    for is_training, result in results.items():
        if isinstance(result, Exception):
            mode = "training" if is_training else "evaluation"
            logger.warning("Builds of stage %d are not compared in %s mode: drawn inputs raise %r", stage, mode, result)
        else:
            modes[is_training] = probe.calibrate_tolerance(is_training, result)
    return ProbeRecord(probe.inputs, modes)


def _capture_error(function: Callable[[], T]) -> T | Exception:
    """Drawn values may be invalid for the user's code."""
    try:
        return function()
    except Exception as error:
        if is_out_of_memory(error):
            raise
        return error.with_traceback(None)


def _list_input_shapes(inputs: StageInputs) -> list[object]:
    return [_list_shapes(specs) for specs in (dict(enumerate(inputs.tensors)), inputs.named_tensors, inputs.targets)]


def _list_shapes(specs: Mapping[Any, InputSpec]) -> list[object]:
    return [(name, spec.dtype, spec.shape) for name, spec in specs.items()]


def list_recomputed_stages(
    pipeline: Pipeline, runs: Sequence[tuple[Batch, DryRun]], devices: Sequence[torch.device]
) -> list[int]:
    """Return the stages whose backward pass may be wrong after the forward pass of another batch."""
    (batch, run), (other_batch, other_run) = runs[0], runs[-1]
    stages = set(run.checkpointed_stages)
    for stage in set(range(len(pipeline.stages) - 1)) - stages:
        run_other = partial(run_chain, pipeline, other_batch, devices, (other_run, stage))
        is_precise = devices[stage].type == "cpu" or run.gradient_dtypes <= {torch.float32, torch.float64}
        tolerance = _GRADIENT_TOLERANCES[devices[stage].type] if is_precise else select_tolerance(devices[stage])
        with suppress(ConfigError):  # autograd raises if a saved tensor was overwritten
            (norms,) = run_chain(pipeline, batch, devices, (run, stage), run_other).gradient_norms
            if not _measure_error(run.gradient_norms[stage], norms) > tolerance:
                continue
        stages.add(stage)
    return sorted(stages)


def _measure_error(first: Tensor, second: Tensor) -> float:
    return float((first - second).norm() / first.norm())
