"""The `StageOptimizer` of a PyTorch stage: the learning rule's flat optimizer, and the stage's buffers."""

import msgspec
import numpy as np

from kinetic.backends.pytorch.buffers.counters import APPLIED_IDS_NAME, AppliedIds
from kinetic.backends.pytorch.buffers.saved_tensors import LeaderBuffers
from kinetic.backends.pytorch.building.definition import StageDefinition
from kinetic.backends.pytorch.losses.skipped_clips import SKIPPED_CLIPS_NAME, SkippedClips
from kinetic.backends.pytorch.optimizers.averaging import WeightAverage, restore_trained_weights
from kinetic.backends.pytorch.optimizers.outstanding import WaitingGradient, convert_mask, encode_mask, read_mask
from kinetic.backends.pytorch.optimizers.state import count_saved_optimizers
from kinetic.backends.pytorch.optimizers.state_layout import (
    convert_vectors,
    encode_layouts,
    read_layouts,
    require_known_tensors,
)
from kinetic.backends.pytorch.optimizers.updater import TorchUpdater
from kinetic.backends.pytorch.passes.memory import convert_memory_errors
from kinetic.backends.pytorch.passes.side_sums import SideSums, get_writer_id, read_pass_origin
from kinetic.errors import DataError
from kinetic.interfaces import Arrival, LeadLimit, Tensors, UpdateOrigin
from kinetic.learning.optimizer import FlatOptimizer, StageParameters, UpdaterFactory
from kinetic.learning.schedule import scale_progress
from kinetic.learning.settings import PredictorSettings, TrainingSettings
from kinetic.learning.sums import Statistics, view_sums

_FROZEN_STEPS_MIN = 4  # in which the head's gradient reaches no parameter, before a stage counts as frozen


class PytorchOptimizer(FlatOptimizer):
    def __init__(
        self,
        definition: StageDefinition,
        training: TrainingSettings,
        predictor: PredictorSettings,
        state: Tensors | None,
        create_updater: UpdaterFactory | None,
        *,
        stage_count: int,
        has_random_weights: bool,
        has_trained_weights: bool,
        starts_without_graph: bool,
        initial_norm: float,
        average_decay: float | None,
        progress_scale: float,
        loss_scale_range: tuple[float, float],
        has_summed_loss: bool,
        loss_floor: float,
        is_sequential: bool,
    ) -> None:
        self._aliases, self._layouts = definition.aliases, encode_layouts(definition.layout, definition.head_layout)
        trained_state = state and _match_state(state, definition, has_updater=create_updater is not None)
        trained_names = read_layouts(state or {}, definition)[0].shapes
        self._buffers = [
            LeaderBuffers(definition.fixed_state, trained_state, is_head=False, trained_names=trained_names),
            LeaderBuffers(definition.head_state, trained_state, is_head=True),
        ]
        self._has_changed_buffers = is_sequential and any(buffers.has_changes for buffers in self._buffers)
        self._frozen_step_count = 0 if starts_without_graph else None  # None if the stage may need gradients
        self._initial_norm = initial_norm  # of the dry run; it stands for `unclipped_norm` until the first gradient
        self._upstream_rate: float | None = None  # see `SideSums.learning_rate`
        self._side_sums, self._skipped = SideSums(), SkippedClips()
        if state is not None and SKIPPED_CLIPS_NAME in state:
            self._skipped = msgspec.msgpack.decode(state[SKIPPED_CLIPS_NAME].tobytes(), type=SkippedClips)
        self._applied = None if state else AppliedIds()  # None until the next step, if `state` lacks them
        if state is not None and APPLIED_IDS_NAME in state:
            self._applied = msgspec.msgpack.decode(state[APPLIED_IDS_NAME].tobytes(), type=AppliedIds)
        if state is not None:
            definition.release_initial_weights()
        head_weights = definition.head.initial_weights if definition.head else np.empty(0, np.float32)
        parameters = StageParameters(
            definition.layout,
            definition.head_layout,
            definition.take_initial_weights,
            head_weights.copy,
            stage_count=stage_count,
            is_last=definition.index == stage_count - 1,
            has_random_weights=has_random_weights,
            has_trained_weights=has_trained_weights,
            is_held=True,
            is_normalized=training.rule == "synthetic",
            loss_scale_range=loss_scale_range,
            has_summed_loss=has_summed_loss,
            loss_floor=loss_floor,
            has_exact_vectors=True,
            has_sparse_gradients=True,
            progress_scale=progress_scale,
        )
        super().__init__(parameters, training, predictor, trained_state, create_updater)
        self._weight_average = (
            WeightAverage(definition.layout, self._weights, average_decay, state) if average_decay else None
        )
        self._mask, self._waiting = read_mask(state), WaitingGradient(state, definition.layout)
        self._index_mask = self._mask and convert_mask(self._mask, definition.layout)
        if self._rule and self._waiting.vectors:  # The rule has its own sum of waiting gradients.
            items, row_count = self._waiting.take_vector()
            self._rule.add_feedback(self._split_late_items(items), Statistics(row_count), Arrival(1, 0, 0), row_count)

    def add_update(self, sums: bytes) -> None:
        super().add_update(sums)
        self._side_sums.add_encoded(view_sums(sums).trailer)

    def read_origin(self, sums: bytes) -> UpdateOrigin | None:
        if (origin := read_pass_origin(view_sums(sums).trailer)) is None:
            return None
        is_local = origin.writer_id == get_writer_id(b"".join(buffers.leader_id for buffers in self._buffers))
        return UpdateOrigin(is_local, range(origin.first_change, origin.first_change + origin.change_count))

    def has_changed_buffers(self) -> bool:
        return self._has_changed_buffers

    @convert_memory_errors()
    def apply_update(self, step: int, progress: float) -> None:
        side_sums, self._side_sums = self._side_sums, SideSums()
        if isinstance(self._updater, TorchUpdater):
            self._updater.advance_schedulers(
                self._delay_schedule(step, scale_progress(progress, self._stage.progress_scale))[1]
            )
        changes = side_sums.merge_changes()
        self._upstream_rate = side_sums.learning_rate or self._upstream_rate or side_sums.learning_rate
        self._count_frozen_step(has_buffer_changes=bool(changes))
        if side_sums.has_replays and self._open.statistics.row_count:  # A hook may rely on the job's number of steps.
            self._waiting.add_vector(self._gradient, self._open.flags.tolist(), self._open.take_statistics().row_count)
        self._waiting.release_rows(self._open)
        has_rows = self._open.statistics.row_count > 0
        super().apply_update(step, progress)
        if self._weight_average and has_rows:
            self._weight_average.update_values()
        for buffers in self._buffers:
            buffers.apply_update(side_sums.buffers, changes)
        self._skipped.add_clips(side_sums.skipped)
        if self._applied:
            self._applied.add_ids(side_sums.ids)
        elif side_sums.ids:
            self._applied = AppliedIds(count=max(side_sums.ids) + 1, first_missing=max(side_sums.ids) + 1)

    def dump_weights(self, trailer: bytes = b"") -> bytes:
        values = [buffers.encode_values() for buffers in self._buffers]
        square_norm = (self._averages.unclipped_norm or self._initial_norm) ** 2
        rate = None
        if isinstance(self._updater, TorchUpdater):  # A new leader's schedulers are replayed at its first step.
            rate = 0.0 if self._schedule_factor is None else self._updater.get_learning_rate(self._schedule_factor)
        fields = [*values, self._applied, square_norm, rate, self._index_mask, self.encode_exact_values()]
        return super().dump_weights(msgspec.msgpack.encode(fields))

    def dump_state(self) -> Tensors:
        state = super().dump_state() | (self._weight_average.dump_state() if self._weight_average else {})
        for buffers in self._buffers:
            state |= buffers.dump_state()
        state |= {alias: state[name] for alias, name in self._aliases.items()}
        if self._skipped.count:
            state[SKIPPED_CLIPS_NAME] = np.frombuffer(msgspec.msgpack.encode(self._skipped), np.uint8)
        if self._applied and self._applied.count:
            state[APPLIED_IDS_NAME] = np.frombuffer(msgspec.msgpack.encode(self._applied), np.uint8)
        return state | self._layouts | encode_mask(self._mask) | self._waiting.dump_state()

    def get_lead_limit(self) -> LeadLimit:
        return LeadLimit() if self._is_frozen() else super().get_lead_limit()

    def get_metrics(self) -> dict[str, float]:
        metrics = super().get_metrics() | ({"trust": 1.0} if self._is_frozen() else {})
        return metrics | ({"unalignable_clips": self._skipped.count} if self._skipped.count else {})

    def is_awaiting_pass(self) -> bool:
        return isinstance(self._updater, TorchUpdater) and self._updater.is_awaiting_generators

    def get_notice(self) -> str | None:
        return self._skipped.describe_clips()

    def _get_learning_rate(self, schedule_factor: float) -> float | None:
        if isinstance(self._updater, TorchUpdater):
            return self._updater.get_learning_rate(schedule_factor)
        return super()._get_learning_rate(schedule_factor) if self._upstream_rate is None else self._upstream_rate

    def _has_post_hooks(self) -> bool:
        return isinstance(self._updater, TorchUpdater) and self._updater.has_code_after_step

    def _has_hook_writes(self) -> bool:
        return isinstance(self._updater, TorchUpdater) and self._updater.has_hook_writes

    def _is_frozen(self) -> bool:
        """A stage under `no_grad` has nothing to learn from a true gradient."""
        return (self._frozen_step_count or 0) >= _FROZEN_STEPS_MIN

    def _count_frozen_step(self, *, has_buffer_changes: bool) -> None:
        """A counter in a buffer may unfreeze the stage later, and a lead at that step raises the final loss."""
        if has_buffer_changes or any(self._late_flags):
            self._frozen_step_count = None
        if self._frozen_step_count is not None and self._open.statistics.has_vector:
            flags, head_flags = np.split(self._open.flags, [len(self._late_flags)])
            self._frozen_step_count = None if flags.any() else self._frozen_step_count + int(head_flags.any())


def _match_state(state: Tensors, definition: StageDefinition, *, has_updater: bool) -> Tensors:
    """Return `state` with the trained weights under `model/`, and with the layouts of `definition`."""
    require_known_tensors(state, definition)
    saved_layout, _ = read_layouts(state, definition)
    if saved_layout.size and definition.layout.size and (count_saved_optimizers(state) > 0) != has_updater:
        raise DataError(
            "Pipeline.create_optimizer or create_scheduler was added or removed since the optimizer state was saved"
        )
    return convert_vectors(restore_trained_weights(state, saved_layout), definition)
